//! The files that could not be read, and when to try each again.
//!
//! The cause may pass in a moment, or be damage that only an operator can mend. So the pause doubles, up to an hour.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Unreadable {
    /// Each unreadable file's latest failure, and the pause after it.
    files: BTreeMap<String, (Instant, Duration)>,
}

impl Unreadable {
    pub fn note(&mut self, path: String, now: Instant) {
        let pause = self.files.get(&path).map_or(FIRST_PAUSE, |&(_, pause)| LONGEST_PAUSE.min(2 * pause));
        self.files.insert(path, (now, pause));
    }

    pub fn forget(&mut self, path: &str) {
        self.files.remove(path);
    }

    /// Takes the files that must wait out of `paths`, and adds those whose pause is over.
    pub fn schedule(&self, paths: &mut Vec<String>, now: Instant) {
        paths.retain(|path| !self.files.contains_key(path));
        let due = self.files.iter().filter(|&(_, &(failed, pause))| failed + pause <= now);
        paths.extend(due.map(|(path, _)| path.clone()));
    }

    pub fn count(&self) -> usize {
        self.files.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_tried_once_after_each_pause_and_the_pauses_double() {
        let (mut unreadable, start, mut tries) = (Unreadable::default(), Instant::now(), Vec::new());
        for second in 0..40 {
            let (now, mut paths) = (start + Duration::from_secs(second), vec!["bad".to_owned()]);
            unreadable.schedule(&mut paths, now);
            for path in paths {
                tries.push(second);
                unreadable.note(path, now);
            }
        }
        assert_eq!(tries, [0, 2, 6, 14, 30]);
    }
}
