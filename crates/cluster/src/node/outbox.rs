//! Publishes committed files. A file's name and bytes are fixed by its commit, so it does no harm if both
//! holders publish it, or one does twice.

use std::collections::BTreeMap;

use super::fetch::Fetcher;
use super::io::{Context, Output, RequestId};
use super::lag::Lags;
use crate::blob::Blob;
use crate::ledger::{Command, Outgoing, PieceId};
use crate::settings::{EXPORT_ALLOWANCE_US, RETRY_US, SECOND};

/// How long the first holder has a file to itself. After that it may be unable to reach the sink.
const HEAD_START_US: u64 = 3 * SECOND;

const PUBLISHING_AT_ONCE: usize = 8;

pub(super) struct Outbox {
    /// No further file is read while half of this is on its way.
    budget_bytes: u64,
    /// The unpublished files that this node holds.
    files: BTreeMap<PieceId, State>,
    /// No upload starts before this, after one has failed.
    resume_us: u64,
}

enum State {
    Waiting { since_us: u64 },
    Fetching,
    Uploading(RequestId),
    Published { at_us: u64, due_us: u64 },
}

impl Outbox {
    pub fn new(budget_bytes: u64) -> Outbox {
        Outbox { budget_bytes, files: BTreeMap::new(), resume_us: 0 }
    }

    pub fn sync(&mut self, cx: &Context) {
        self.files.retain(|&id, _| cx.ledger.piece(id).is_some());
        for file in cx.ledger.outbox().filter(|file| file.piece.holders.contains(&cx.me)) {
            self.files.entry(file.piece.id).or_insert(State::Waiting { since_us: cx.now_us });
        }
    }

    pub fn poll(&mut self, cx: &mut Context, fetcher: &mut Fetcher, lags: &Lags) {
        let stuck: Vec<_> = fetcher.unreadable().collect();
        let is_busy = |(id, state): &(&PieceId, &State)| {
            matches!(state, State::Fetching | State::Uploading(_)) && !stuck.contains(id)
        };
        let mut busy: Vec<_> =
            self.files.iter().filter(is_busy).map(|(&id, _)| outgoing(cx, id).piece.len).collect();
        for (&id, state) in &mut self.files {
            let has_room =
                busy.len() < PUBLISHING_AT_ONCE && busy.iter().sum::<u64>() <= self.budget_bytes / 2;
            match state {
                State::Waiting { since_us } if has_room && cx.now_us >= self.resume_us => {
                    let holders = cx.ledger.piece(id).into_iter().flat_map(|piece| &piece.holders);
                    let first = holders.copied().find(|&node| cx.ledger.member(node).up);
                    if first == Some(cx.me) || cx.now_us >= *since_us + HEAD_START_US {
                        *state = State::Fetching;
                        busy.push(outgoing(cx, id).piece.len);
                        fetcher.want(cx, id);
                    }
                }
                State::Published { at_us, due_us } if cx.now_us >= *due_us && lags.has_heard(cx.now_us) => {
                    *due_us = cx.now_us + RETRY_US;
                    cx.emit(Output::Propose(published(cx, id, lags, *at_us)));
                }
                _ => {}
            }
        }
    }

    pub fn handle_fetched(&mut self, cx: &mut Context, blob: Blob) {
        if let Some(state @ State::Fetching) = self.files.get_mut(&blob.id) {
            let path = outgoing(cx, blob.id).path.clone();
            *state =
                State::Uploading(cx.request(|request| Output::Publish { request, path, bytes: blob.bytes }));
        }
    }

    pub fn handle_published(&mut self, cx: &Context, request: RequestId, durable: bool) {
        let mut states = self.files.values_mut();
        let Some(state) = states.find(|state| matches!(state, State::Uploading(r) if *r == request)) else {
            return;
        };
        if durable {
            *state = State::Published { at_us: cx.now_us, due_us: 0 };
        } else {
            (*state, self.resume_us) = (State::Waiting { since_us: 0 }, cx.now_us + RETRY_US);
        }
    }
}

/// `at_us` is when the file arrived.
fn published(cx: &Context, file: PieceId, lags: &Lags, at_us: u64) -> Command {
    let deadline_us = cx.ledger.layout.idle_timeout_us + EXPORT_ALLOWANCE_US;
    let last_seen = outgoing(cx, file).last_seen.iter();
    let delays = last_seen.map(|&(seen_us, records)| (lags.delay_us(seen_us, at_us), records));
    Command::Published {
        file,
        delay_us: delays.clone().map(|(delay_us, _)| delay_us).max().unwrap_or(0),
        late_records: delays
            .filter(|&(delay_us, _)| delay_us > deadline_us)
            .map(|(_, records)| records)
            .sum(),
    }
}

fn outgoing(cx: &Context, id: PieceId) -> &Outgoing {
    &cx.ledger.member(id.commit.node).outbox[&id]
}
