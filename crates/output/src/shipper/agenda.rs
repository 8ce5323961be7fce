//! Decides which folder a share lists next, and which file it reads, so that a bad one holds up no other. It does no I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use crosstap_sink::folder_of;
use tokio::time::Instant;

/// A request that takes so long makes way for another.
const SLOW: Duration = Duration::from_secs(4);
/// So many slow reads may be under way. Four workers begin fewer in the 30 s for which S3 is tried.
const MOST_SLOW_READS: usize = 32;
/// The cause of a failure may pass in a moment, or be damage that only an operator can mend. So the pause doubles.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Newest,
    Older,
    Retried,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Item {
    Folder(String),
    File(String),
}

#[derive(Default)]
pub struct Agenda {
    listings: HashMap<String, Listing>,
    /// The files that were found and have no receipt yet.
    known: HashSet<String>,
    /// In the order of their turns. Of the newest, those that were found last go first, since the others may all be bad.
    waiting: BTreeSet<(Urgency, Option<Reverse<Instant>>, String)>,
    /// When each read began.
    reads: HashMap<String, Instant>,
    failed: BTreeMap<Item, Retry>,
}

struct Listing {
    urgency: Urgency,
    began: Instant,
    /// The files whose receipts it may be too early to see.
    finished_since: HashSet<String>,
}

struct Retry {
    pause: Duration,
    /// `None` while it is being tried.
    due: Option<Instant>,
}

impl Agenda {
    /// Whether a sweep may add folders. This bounds the memory that a backlog takes.
    pub fn has_room(&self, urgency: Urgency, now: Instant) -> bool {
        let (files, listings) = if urgency == Urgency::Newest { (16_384, 128) } else { (256, 64) };
        let brisk =
            self.listings.values().filter(|listing| listing.urgency == urgency && now - listing.began < SLOW);
        self.waiting.len() < files && self.listings.len() < listings && brisk.count() == 0
    }

    /// Returns whether the folder is to be listed now.
    pub fn begin_listing(&mut self, folder: &str, urgency: Urgency, now: Instant) -> bool {
        if let Some(listing) = self.listings.get_mut(folder) {
            listing.urgency = listing.urgency.min(urgency);
            return false;
        } else if urgency != Urgency::Retried && self.failed.contains_key(&Item::Folder(folder.into())) {
            return false;
        }
        self.listings.insert(folder.into(), Listing { urgency, began: now, finished_since: HashSet::new() });
        true
    }

    pub fn handle_listing(&mut self, folder: &str, undelivered: Vec<String>) {
        self.failed.remove(&Item::Folder(folder.into()));
        let listing = self.listings.remove(folder).expect("the listing was begun");
        let found = (listing.urgency == Urgency::Newest).then_some(Reverse(listing.began));
        for path in undelivered {
            let is_new = !listing.finished_since.contains(&path) && self.known.insert(path.clone());
            // Another sweep may have been first to find one of the newest.
            if is_new || found.is_some() && self.waiting.remove(&(Urgency::Older, None, path.clone())) {
                self.waiting.insert((listing.urgency, found, path));
            }
        }
    }

    /// The next file to read, if one of the `workers` is free. So many are `busy` with files that they have read.
    pub fn poll_read(&mut self, workers: usize, busy: usize, now: Instant) -> Option<String> {
        let brisk = self.reads.values().filter(|&&began| now - began < SLOW).count();
        if busy + brisk >= workers || self.reads.len() - brisk >= MOST_SLOW_READS {
            return None;
        }
        let (.., path) = self.waiting.pop_first()?;
        self.reads.insert(path.clone(), now);
        Some(path)
    }

    pub fn handle_read(&mut self, path: &str) {
        self.reads.remove(path);
    }

    /// The target has not taken the file, which is no fault of that.
    pub fn handle_refusal(&mut self, path: String) {
        self.waiting.insert((Urgency::Older, None, path));
    }

    /// The file has its receipt, or is gone.
    pub fn handle_finished(&mut self, path: &str) {
        self.known.remove(path);
        self.failed.remove(&Item::File(path.into()));
        if let Some(listing) = self.listings.get_mut(folder_of(path)) {
            listing.finished_since.insert(path.into());
        }
    }

    pub fn handle_failure(&mut self, item: Item, now: Instant) {
        if let Item::Folder(folder) = &item {
            self.listings.remove(folder);
        }
        let pause = (2 * self.last_pause(&item)).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        self.failed.insert(item, Retry { pause, due: Some(now + pause) });
    }

    /// Lets the files whose pause is over wait for their turn, and returns such folders.
    pub fn poll_retries(&mut self, now: Instant) -> Vec<String> {
        let mut folders = Vec::new();
        for (item, retry) in &mut self.failed {
            match (retry.due.take_if(|due| *due <= now), item) {
                (None, _) => {}
                (Some(_), Item::Folder(folder)) => folders.push(folder.clone()),
                (Some(_), Item::File(path)) => {
                    _ = self.waiting.insert((Urgency::Retried, None, path.clone()))
                }
            }
        }
        folders
    }

    /// Zero unless the item has failed.
    pub fn last_pause(&self, item: &Item) -> Duration {
        self.failed.get(item).map_or(Duration::ZERO, |retry| retry.pause)
    }

    pub fn undelivered_files(&self) -> usize {
        self.known.len()
    }

    pub fn failed_items(&self) -> usize {
        self.failed.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(agenda: &mut Agenda, urgency: Urgency, path: &str, now: Instant) {
        assert!(agenda.begin_listing("f", urgency, now));
        agenda.handle_listing("f", vec![path.into()]);
    }

    #[test]
    fn a_file_is_tried_once_after_each_pause_and_the_pauses_double() {
        let (mut agenda, start, mut tries) = (Agenda::default(), Instant::now(), Vec::new());
        for second in 0..40 {
            let now = start + Duration::from_secs(second);
            find(&mut agenda, Urgency::Newest, "f/bad", now);
            agenda.poll_retries(now);
            while let Some(path) = agenda.poll_read(4, 0, now) {
                tries.push(second);
                agenda.handle_read(&path);
                agenda.handle_failure(Item::File(path), now);
            }
        }
        assert_eq!(tries, [0, 2, 6, 14, 30]);
    }

    #[test]
    fn a_listing_that_began_before_a_receipt_does_not_bring_its_file_back() {
        let (mut agenda, now) = (Agenda::default(), Instant::now());
        find(&mut agenda, Urgency::Newest, "f/a", now);
        assert_eq!(agenda.poll_read(4, 0, now).unwrap(), "f/a");
        agenda.begin_listing("f", Urgency::Newest, now);
        agenda.handle_finished("f/a");
        agenda.handle_listing("f", vec!["f/a".into()]);
        assert_eq!(agenda.poll_read(4, 0, now), None);
    }

    #[test]
    fn a_new_file_is_read_within_seconds_however_many_old_ones_take_half_a_minute_to_fail() {
        let (mut agenda, start) = (Agenda::default(), Instant::now());
        (0..1000).for_each(|number| find(&mut agenda, Urgency::Older, &format!("f/bad-{number}"), start));
        let (mut failing, mut new_files) = (Vec::<(u64, String)>::new(), 0);
        for second in 0..700 {
            let now = start + Duration::from_secs(second);
            for (_, path) in failing.extract_if(.., |(began, _)| second == *began + 30) {
                agenda.handle_read(&path);
                agenda.handle_failure(Item::File(path), now);
            }
            agenda.poll_retries(now);
            if second % 7 == 0 {
                assert!(agenda.has_room(Urgency::Newest, now));
                for urgency in [Urgency::Older, Urgency::Newest] {
                    find(&mut agenda, urgency, &format!("f/new-{second}"), now);
                }
            }
            while let Some(path) = agenda.poll_read(4, 0, now) {
                let Some(found) = path.strip_prefix("f/new-") else {
                    failing.push((second, path));
                    continue;
                };
                assert!(second - found.parse::<u64>().unwrap() <= SLOW.as_secs(), "{path} at {second}");
                agenda.handle_read(&path);
                new_files += 1;
            }
        }
        assert_eq!(new_files, 100);
    }
}
