//! An outbox's file as versions 2 and 3 of the Raft log store it.

use crosstap_conntrack::Schedule;
use crosstap_timing::{Micros, WallTime};
use serde::{Deserialize, Serialize};

use crate::state::{self, ObjectRef, Silence};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutboxFile {
    pub object: ObjectRef,
    pub path: String,
    pub deadlines: Vec<Deadline>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deadline {
    pub start_us: u64,
    pub idle_us: u64,
    pub records: u64,
}

impl OutboxFile {
    pub fn upgrade(&self) -> state::OutboxFile {
        let deadlines =
            self.deadlines.iter().map(|&Deadline { start_us, idle_us, records }| state::Deadline {
                start: WallTime::from_micros(start_us),
                silence: Silence::Length(Micros::from_micros(idle_us)),
                records,
            });
        state::OutboxFile {
            object: self.object.clone(),
            path: self.path.clone(),
            deadlines: deadlines.collect(),
        }
    }

    pub fn of(file: &state::OutboxFile, schedule: &Schedule) -> OutboxFile {
        let deadlines = file.deadlines.iter().map(|&state::Deadline { start, silence, records }| Deadline {
            start_us: start.as_micros(),
            idle_us: silence.length(schedule).as_micros(),
            records,
        });
        OutboxFile { object: file.object.clone(), path: file.path.clone(), deadlines: deadlines.collect() }
    }
}
