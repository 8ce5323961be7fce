//! Judges this node's disk by what its writes and reads have lately shown.

use crosstap_protocol::messages::DiskState;
use crosstap_timing::{Micros, SECOND, SteadyTime};

use super::replicate::SLOW_DISK;

/// How often the driver tests the disk.
pub const DISK_TEST: Micros = SECOND;
/// A test that has passed is evidence for this long.
const SOUND_FOR: Micros = DISK_TEST.times(5);
/// A disk that fails only some reads fails another within this time, in which all of it is read at least once.
const DAMAGING_FOR: Micros = super::scrub::PASS;
/// A disk may take a test's few bytes and no copy. Within this time the nodes try it again.
const REFUSING_FOR: Micros = SLOW_DISK.plus(SOUND_FOR);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskEvent {
    /// A test has written some bytes and read them back. So many more bytes of copies would fit.
    Passed { room_bytes: u64 },
    /// A write has failed, for this node or another.
    Refused,
    /// Something that was written could not be read back intact.
    Damaged,
}

#[derive(Default)]
pub(super) struct DiskHealth {
    room_bytes: u64,
    sound_until: SteadyTime,
    refusing_until: SteadyTime,
    damaging_until: SteadyTime,
}

impl DiskHealth {
    pub fn handle(&mut self, event: DiskEvent, now: SteadyTime) {
        match event {
            DiskEvent::Passed { room_bytes } => {
                (self.room_bytes, self.sound_until) = (room_bytes, now + SOUND_FOR)
            }
            DiskEvent::Refused => self.refusing_until = now + REFUSING_FOR,
            DiskEvent::Damaged => self.damaging_until = now + DAMAGING_FOR,
        }
    }

    pub fn state(&self, now: SteadyTime) -> DiskState {
        if now < self.damaging_until {
            DiskState::Damaging
        } else if now < self.refusing_until {
            DiskState::Refusing
        } else if now < self.sound_until {
            DiskState::Sound { room_bytes: self.room_bytes }
        } else {
            DiskState::Silent
        }
    }
}
