//! The delivery loop. It runs [`Steps`] side by side, in the order that its [`Agenda`] gives.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use anyhow::ensure;
use crosstap_export::RecordFile;
use crosstap_sink::{Receipt, SinkError, folder_of};
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use super::agenda::{Agenda, Item, Urgency};
use super::steps::{Outcome, Steps};
use super::sweep::{Reach, Sweep};
use crate::target::Target;

/// How long a sweep rests after a round. With a [`TICK`] on top, the newest folders are listed once a second.
const REST: Duration = Duration::from_millis(900);
/// How soon the loop notices that a pause is over.
const TICK: Duration = Duration::from_millis(100);
const TIDY_INTERVAL: Duration = Duration::from_secs(6 * 3600);
/// No more is sent while so many folders wait for a receipt, since a restart would repeat their files.
const MOST_RECEIPTS_AT_ONCE: usize = 8;

pub struct Delivery<'a, T> {
    steps: &'a Steps<'a, T>,
    under_way: FuturesUnordered<LocalBoxFuture<'a, anyhow::Result<Outcome>>>,
    agenda: Agenda,
    /// Each with the time of its next round.
    resting: Vec<(Instant, Sweep)>,
    /// The files that were read, and wait for a worker.
    read: VecDeque<(String, Box<RecordFile>)>,
    sending: usize,
    /// The files that wait for their receipts, by folder.
    sent: BTreeMap<String, Vec<Receipt>>,
    /// The folders whose receipts are being written.
    noting: HashSet<String>,
    /// `None` until the whole sink has been swept.
    next_tidying: Option<Instant>,
    /// How many days or hours the sweep of the whole sink has passed over.
    unlisted: usize,
    /// The folders that its first lap has found, and that are yet to be listed.
    unseen: HashSet<String>,
    has_lost_files: bool,
}

impl<'a, T: Target> Delivery<'a, T> {
    pub fn new(steps: &'a Steps<'a, T>) -> Delivery<'a, T> {
        let mut reaches = vec![Reach::Whole { from_minute: steps.registration.from_minute }];
        if steps.shipper.options.follows {
            reaches.extend([Reach::Newest, Reach::Recent]);
        }
        Delivery {
            steps,
            under_way: FuturesUnordered::new(),
            agenda: Agenda::default(),
            resting: reaches.into_iter().map(|reach| (Instant::now(), Sweep::new(reach))).collect(),
            read: VecDeque::new(),
            sending: 0,
            sent: BTreeMap::new(),
            noting: HashSet::new(),
            next_tidying: None,
            unlisted: 0,
            unseen: HashSet::new(),
            has_lost_files: false,
        }
    }

    pub async fn run(mut self) -> anyhow::Result<()> {
        let (shipper, follows) = (self.steps.shipper, self.steps.shipper.options.follows);
        loop {
            self.continue_files();
            if !shipper.is_stopping() {
                self.begin_work(Instant::now());
            }
            shipper.metrics.waiting_files.set(self.agenda.undelivered_files() as i64);
            shipper.metrics.unreadable_files.set((self.agenda.failed_items() + self.unlisted) as i64);
            if self.next_tidying.is_some() && self.unseen.is_empty() && self.unlisted == 0 {
                self.steps.sightings.note_swept();
            }
            if self.under_way.is_empty() && (shipper.is_stopping() || !follows && self.resting.is_empty()) {
                break;
            }
            tokio::select! {
                Some(outcome) = self.under_way.next() => self.handle(outcome?, Instant::now()),
                () = sleep(TICK) => {}
            }
        }
        ensure!(follows || !shipper.is_stopping(), "it was stopped, so files may be left for the next run");
        let is_all_delivered = self.agenda.failed_items() + self.unlisted == 0 && !self.has_lost_files;
        ensure!(follows || is_all_delivered, "the files named above were not delivered");
        Ok(())
    }

    fn continue_files(&mut self) {
        while self.sending < self.steps.shipper.options.files_at_once
            && let Some((path, file)) = self.read.pop_front()
        {
            self.sending += 1;
            self.under_way.push(self.steps.send(path, file).boxed_local());
        }
        for (_, receipts) in self.sent.extract_if(.., |folder, _| self.noting.insert(folder.clone())) {
            self.under_way.push(self.steps.note(receipts).boxed_local());
        }
    }

    fn begin_work(&mut self, now: Instant) {
        let (steps, options) = (self.steps, &self.steps.shipper.options);
        let is_due =
            |(due, sweep): &mut (Instant, Sweep)| *due <= now && self.agenda.has_room(urgency(sweep), now);
        self.under_way
            .extend(self.resting.extract_if(.., is_due).map(|(_, sweep)| steps.sweep(sweep).boxed_local()));
        // A single pass tries nothing again once it has swept the sink, since slow failures would keep it from ending.
        if options.follows || self.next_tidying.is_none() {
            let folders = self.agenda.poll_retries(now);
            self.list(folders, Urgency::Retried, now);
        }
        while self.noting.len() < MOST_RECEIPTS_AT_ONCE
            && let Some(path) = self.agenda.poll_read(options.files_at_once, self.sending, now)
        {
            let more_time = self.agenda.last_pause(&Item::File(path.clone()));
            self.under_way.push(steps.read(path, more_time).boxed_local());
        }
        if self.next_tidying.is_some_and(|due| due <= now) {
            self.next_tidying = Some(now + TIDY_INTERVAL);
            self.under_way.push(steps.tidy().boxed_local());
        }
    }

    fn list(&mut self, folders: Vec<String>, urgency: Urgency, now: Instant) {
        for folder in folders {
            if self.agenda.begin_listing(&folder, urgency, now) {
                let more_time = self.agenda.last_pause(&Item::Folder(folder.clone()));
                self.under_way.push(self.steps.list(folder, more_time).boxed_local());
            }
        }
    }

    fn handle(&mut self, outcome: Outcome, now: Instant) {
        match outcome {
            Outcome::Swept(sweep, folders) => {
                if matches!(sweep.reach, Reach::Whole { .. }) && self.next_tidying.is_none() {
                    self.unseen.extend(folders.iter().cloned());
                }
                self.list(folders, urgency(&sweep), now);
                self.rest(sweep, now);
            }
            Outcome::Listed(folder, Ok(undelivered)) => {
                self.unseen.remove(&folder);
                self.agenda.handle_listing(&folder, undelivered);
            }
            Outcome::Listed(folder, Err(error)) => self.put_off(Item::Folder(folder), &error, now),
            Outcome::Read(path, file) => {
                self.agenda.handle_read(&path);
                match file {
                    Ok(file) => self.read.push_back((path, file)),
                    Err(error) if error.is_not_found() => {
                        tracing::error!("{error}. It was removed before it was delivered");
                        self.has_lost_files = true;
                        self.agenda.handle_finished(&path);
                    }
                    Err(error) => self.put_off(Item::File(path), &error, now),
                }
            }
            Outcome::Passed(receipt) => {
                self.agenda.handle_read(&receipt.file);
                self.sent.entry(folder_of(&receipt.file).into()).or_default().push(receipt);
            }
            Outcome::Sent(path, decoded) => {
                self.sending -= 1;
                match decoded {
                    Ok(sent) => self.under_way.push(self.steps.confirm(sent).boxed_local()),
                    Err(error) => self.put_off(Item::File(path), &error, now),
                }
            }
            Outcome::Confirmed(receipt) => {
                self.sent.entry(folder_of(&receipt.file).into()).or_default().push(receipt)
            }
            Outcome::Refused(path) => self.agenda.handle_refusal(path),
            Outcome::Noted(paths) => {
                self.noting.remove(folder_of(&paths[0]));
                let (shipper, place) = (self.steps.shipper, self.steps.shipper.destination.place());
                shipper.metrics.files.inc_by(paths.iter().filter(|path| place.holds(path)).count() as u64);
                paths.iter().for_each(|path| self.agenda.handle_finished(path));
            }
            Outcome::Tidied => {}
        }
    }

    fn rest(&mut self, sweep: Sweep, now: Instant) {
        if matches!(sweep.reach, Reach::Whole { .. }) {
            self.unlisted = sweep.unlisted();
            if sweep.laps == 0 {
                // The first lap hurries, since it may have a backlog to find.
                return self.resting.push((now, sweep));
            }
            self.next_tidying.get_or_insert(now);
        }
        if self.steps.shipper.options.follows {
            self.resting.push((now + REST, sweep));
        }
    }

    fn put_off(&mut self, item: Item, error: &SinkError, now: Instant) {
        tracing::error!("{error}. Other files go first");
        self.agenda.handle_failure(item, now);
    }
}

fn urgency(sweep: &Sweep) -> Urgency {
    if sweep.reach == Reach::Newest { Urgency::Newest } else { Urgency::Older }
}
