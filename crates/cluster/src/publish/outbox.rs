//! Publishes committed files. A file's name and bytes are fixed by its commit, so it does no harm if both
//! holders publish it, or one does twice. It leaves the outbox only by an upload to the cluster's present sink.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::uploads::{HEAD_START, Uploads};

use crate::copies::Fetcher;
use crate::lateness::deadlines::Lateness;
use crate::node::{Context, Output, RequestId};
use crate::object::Object;
use crate::state::{Command, OutboxFile, Publication, SinkId};
use crosstap_protocol::ids::{CommitId, ObjectId};
use crosstap_timing::{Micros, RETRY, SteadyTime, WallTime};

/// So many files at most are reported and not yet struck off. Each report is a call to the leader, on a link of its own.
const MAX_REPORTED: usize = 16;

/// The leader sends every entry to every node. So for each other node, the report of an upload waits this long for a
/// commit to carry it. With 200 nodes it then needs no entry of its own.
const REPORT_WAIT_PER_NODE: Micros = Micros::from_millis(10);
/// But it goes this long after the file's commit at the latest, before the other holder would upload the file again.
const LATEST_REPORT: Micros = HEAD_START.minus(Micros::from_millis(600));

pub(crate) struct Outbox {
    /// No further file is read while more than half of this many bytes are being read or uploaded.
    budget_bytes: u64,
    /// The unpublished files that this node holds. Each upload goes through them all, so that must take no look-ups.
    files: BTreeMap<ObjectId, PendingFile>,
    uploads: Uploads,
    /// Where the uploads in `files` have gone.
    sink: SinkId,
    /// Whether the node may upload there now.
    is_cleared: bool,
}

struct PendingFile {
    /// Whether this node is its first running holder.
    is_own: bool,
    /// An upload has failed, though perhaps only its answer was lost.
    has_failed: bool,
    /// When this node learnt of its commit.
    seen_at: SteadyTime,
    state: UploadState,
}

enum UploadState {
    Waiting {
        since: SteadyTime,
    },
    Fetching,
    Uploading {
        request: RequestId,
        began_at: SteadyTime,
    },
    /// By `at` the sink had held it for `held`.
    Uploaded {
        at: SteadyTime,
        held: Micros,
    },
    /// From `due` on it is reported, or reported again, in an entry of its own.
    Published {
        publication: Publication,
        due: SteadyTime,
        is_reported: bool,
    },
}

impl UploadState {
    /// Whether a report is on its way to the leader.
    fn awaits_leader(&self, now: SteadyTime) -> bool {
        matches!(*self, UploadState::Published { due, is_reported: true, .. } if now < due)
    }
}

/// The order in which waiting files are uploaded, by the time since which they wait.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Own(SteadyTime),
    Helping(Reverse<SteadyTime>),
}

impl Outbox {
    pub fn new(budget_bytes: u64) -> Outbox {
        Outbox {
            budget_bytes,
            files: BTreeMap::new(),
            uploads: Uploads::default(),
            sink: SinkId::FIRST,
            is_cleared: false,
        }
    }

    /// Uploads go to this sink from now on, and wait while there is none. After a move every file is uploaded again.
    pub fn use_sink(&mut self, now: SteadyTime, cleared: Option<SinkId>) {
        self.is_cleared = cleared.is_some();
        if let Some(sink) = cleared.filter(|&sink| sink != self.sink) {
            (self.sink, self.uploads) = (sink, Uploads::default());
            for file in self.files.values_mut().filter(|file| !matches!(file.state, UploadState::Fetching)) {
                file.state = UploadState::Waiting { since: now };
            }
        }
    }

    pub fn sync(&mut self, cx: &Context) {
        // Both are in the order of their ids.
        let mut known = std::mem::take(&mut self.files).into_iter().peekable();
        let held = cx.cluster.outbox().map(|file| &file.object).filter(|file| file.holders.contains(&cx.me));
        let files = held.map(|object| {
            while known.next_if(|(id, _)| *id < object.id).is_some() {}
            let old = known.next_if(|(id, _)| *id == object.id);
            let new = (UploadState::Waiting { since: cx.now }, false, cx.now);
            let (state, has_failed, seen_at) =
                old.map_or(new, |(_, file)| (file.state, file.has_failed, file.seen_at));
            let first = object.holders.iter().find(|&&node| cx.cluster.member(node).up);
            (object.id, PendingFile { is_own: first == Some(&cx.me), has_failed, seen_at, state })
        });
        self.files = files.collect();
    }

    /// A file is reported as published only once the wall clock is known, since its delay is measured by
    /// that. Recorded traffic has no delay.
    pub fn poll(&mut self, cx: &mut Context, fetcher: &mut Fetcher, wall: impl Fn() -> Option<WallTime>) {
        self.start_uploads(cx, fetcher);
        let mut is_any_due = false;
        for (&id, PendingFile { state, seen_at, .. }) in &mut self.files {
            if let UploadState::Uploaded { at, held } = *state
                && let file = outbox_file(cx, id)
                && let Some(wall) = wall().or(file.deadlines.is_empty().then_some(WallTime::ZERO))
            {
                let arrived = wall.saturating_sub(cx.now - at).saturating_sub(held);
                let Lateness { late_records, worst_delay: delay } = Lateness::of(file, &cx.cluster, arrived);
                // `status` calls records late once their deadline passes with their file still in the outbox.
                let has_time = Lateness::of(file, &cx.cluster, wall + HEAD_START).late_records == 0;
                let others = if has_time { cx.cluster.nodes().skip(1).count() as u64 } else { 0 };
                *state = UploadState::Published {
                    publication: Publication { sink: self.sink, file: id, delay, late_records },
                    due: (at + others * REPORT_WAIT_PER_NODE).min(*seen_at + LATEST_REPORT),
                    is_reported: false,
                };
            }
            is_any_due |= matches!(*state, UploadState::Published { due, .. } if cx.now >= due);
        }
        if is_any_due
            && let published = self.report(cx.now)
            && !published.is_empty()
        {
            cx.emit(Output::Propose(Command::Advance { commits: Vec::new(), published }));
        }
    }

    /// The uploads that the cluster state has yet to learn of. The caller must propose them.
    pub fn report(&mut self, now: SteadyTime) -> Vec<Publication> {
        let on_their_way = self.files.values().filter(|file| file.state.awaits_leader(now)).count();
        let others = self.files.values_mut().filter(|file| !file.state.awaits_leader(now));
        let reports = others.filter_map(|file| {
            let UploadState::Published { publication, due, is_reported } = &mut file.state else {
                return None;
            };
            (*due, *is_reported) = (now + RETRY, true);
            Some(*publication)
        });
        reports.take(MAX_REPORTED.saturating_sub(on_their_way)).collect()
    }

    fn start_uploads(&mut self, cx: &mut Context, fetcher: &mut Fetcher) {
        let stuck: Vec<_> = fetcher.unreadable().collect();
        let is_busy = |(id, PendingFile { state, .. }): &(&ObjectId, &PendingFile)| {
            matches!(state, UploadState::Fetching | UploadState::Uploading { .. }) && !stuck.contains(id)
        };
        let mut busy: Vec<_> =
            self.files.iter().filter(is_busy).map(|(&id, _)| outbox_file(cx, id).object.len).collect();
        while self.is_cleared
            && busy.iter().sum::<u64>() <= self.budget_bytes / 2
            && let Some(id) = self.next_file(cx)
            && self.uploads.may_start(cx.now)
            && cx.link.admits_upload(&busy, outbox_file(cx, id).object.len, cx.now)
        {
            cx.link.begin_upload(cx.now);
            self.files.entry(id).and_modify(|file| file.state = UploadState::Fetching);
            busy.push(outbox_file(cx, id).object.len);
            fetcher.want(cx, id);
        }
    }

    /// The oldest file of which this node is the first running holder. If there is none, it takes a file from
    /// another node, which may be unable to reach the sink. It takes the newest, because that node may be
    /// working through a backlog from the oldest.
    fn next_file(&self, cx: &Context) -> Option<ObjectId> {
        let head_start = self.uploads.head_start(cx.now);
        let priority = |(&id, file): (&ObjectId, &PendingFile)| {
            let UploadState::Waiting { since } = file.state else { return None };
            if file.is_own {
                Some((Priority::Own(since), id))
            } else {
                (cx.now >= since + head_start).then_some((Priority::Helping(Reverse(since)), id))
            }
        };
        self.files.iter().filter_map(priority).min().map(|(_, id)| id)
    }

    pub fn handle_fetched(&mut self, cx: &mut Context, object: Object) {
        if let Some(PendingFile { state: state @ UploadState::Fetching, has_failed, .. }) =
            self.files.get_mut(&object.id)
        {
            if !self.is_cleared {
                *state = UploadState::Waiting { since: cx.now };
                return;
            }
            let (path, bytes) = (outbox_file(cx, object.id).path.clone(), object.bytes);
            let allowance = self.uploads.allowance(cx.now, bytes.len() as u64);
            let CommitId { node, epoch, .. } = object.id.commit;
            let may_be_there = *has_failed || (node, epoch) != (cx.me, cx.cluster.member(cx.me).epoch);
            let request =
                cx.request(|request| Output::Publish { request, path, bytes, allowance, may_be_there });
            *state = UploadState::Uploading { request, began_at: cx.now };
        }
    }

    pub fn handle_published(&mut self, cx: &mut Context, answered: RequestId, durable: bool, held: Micros) {
        for (&id, PendingFile { state, has_failed, .. }) in &mut self.files {
            if let UploadState::Uploading { request, began_at } = *state
                && request == answered
            {
                self.uploads.handle_end(cx.now, began_at, durable);
                cx.link.end_upload(outbox_file(cx, id).object.len, durable);
                *has_failed |= !durable;
                // A file that failed goes to the back, so that one which always fails holds up no other.
                *state = if durable {
                    UploadState::Uploaded { at: cx.now, held }
                } else {
                    UploadState::Waiting { since: cx.now }
                };
            }
        }
    }
}

fn outbox_file(cx: &Context, id: ObjectId) -> &OutboxFile {
    &cx.cluster.member(id.commit.node).outbox[&id]
}
