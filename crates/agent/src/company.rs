//! When another agent of the tap has run beside this one. That one may deliver what this one drops.
//!
//! It matters most while the nodes are down, so the agents find each other through their spool directory.

use std::fs::File;
use std::path::Path;

use crosstap_protocol::spans::Spans;
use crosstap_timing::{CaptureTime, Micros};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{FlockType, fcntl_getlk};

use crate::spool::{SpoolKind, SpoolPlace};

/// The empty file `.TAP.running`, on which every live agent of the tap holds a shared lock.
pub struct Presence(Option<File>);

impl Presence {
    /// Trouble is logged, and never stops the tap.
    pub fn announce(spool_dir: &Path, tap: &str) -> Presence {
        let path = spool_dir.join(format!(".{tap}.running"));
        let lock = || {
            let file = File::options().read(true).append(true).create(true).open(&path)?;
            fcntl_lock(&file, FlockOperation::NonBlockingLockShared)?;
            std::io::Result::Ok(file)
        };
        let warn = |error: &std::io::Error| {
            tracing::warn!(
                tap,
                "{}: {error}; two agents of this tap cannot notice each other",
                path.display()
            );
        };
        Presence(lock().inspect_err(warn).ok())
    }

    /// Whether another process holds the lock too. `None` if that cannot be told.
    pub fn has_company(&self) -> Option<bool> {
        fcntl_getlk(self.0.as_ref()?, &FlockType::WriteLock.into()).ok().map(|lock| lock.is_some())
    }
}

/// What the looks at a [`Presence`] have shown.
#[derive(Default)]
pub struct Company {
    possible: Spans,
    certain: Spans,
    /// The time and result of the last look.
    last: Option<(CaptureTime, Option<bool>)>,
}

impl Company {
    pub fn handle_look(&mut self, now: CaptureTime, has_company: Option<bool>) {
        let (since, had_company) =
            self.last.replace((now, has_company)).unwrap_or((CaptureTime::ZERO, has_company));
        if [had_company, has_company] != [Some(false); 2] {
            self.possible.insert(since..now);
        }
        if [had_company, has_company] == [Some(true); 2] {
            self.certain.insert(since..now);
        }
    }

    /// The spool that a slice belongs in, if it needs one. `step` is the length of its step.
    pub fn review(&self, place: SpoolPlace, step: Micros) -> Option<SpoolPlace> {
        let time = place.step_start..place.step_start + step;
        let doubtful = Some(SpoolPlace { kind: SpoolKind::Doubtful, ..place });
        match place.kind {
            SpoolKind::Lost if self.possible.within(time.clone()).next().is_some() => doubtful,
            SpoolKind::Discarded => {
                doubtful.filter(|_| self.certain.within(time.clone()).next() != Some(time))
            }
            _ => Some(place),
        }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::SECOND;

    use super::*;

    #[test]
    fn drops_are_doubtful_where_another_agent_may_have_run_and_discards_need_no_spool_where_it_surely_has() {
        use SpoolKind::{Discarded, Doubtful, Lost};
        let mut company = Company::default();
        for (second, look) in (1..).zip([Some(false), Some(true), Some(true), Some(false), Some(false), None])
        {
            company.handle_look(CaptureTime::from_secs(second), look);
        }
        let kinds = |kind| {
            let place = |second| SpoolPlace { step_start: CaptureTime::from_secs(second), kind };
            [0, 1, 2, 3, 4, 5].map(|second| company.review(place(second), SECOND).map(|place| place.kind))
        };
        assert_eq!(kinds(Lost), [Lost, Doubtful, Doubtful, Doubtful, Lost, Doubtful].map(Some));
        assert_eq!(kinds(Discarded), [0, 1, 2, 3, 4, 5].map(|second| (second != 2).then_some(Doubtful)));
    }
}
