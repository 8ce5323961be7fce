//! When another agent of the tap has run beside this one. That one may deliver what this one drops.
//!
//! It matters most while the nodes are down, so the agents find each other through their spool directory, and
//! through their host.

use std::fs::File;
use std::io::ErrorKind;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;

use crosstap_protocol::spans::Spans;
use crosstap_timing::{CaptureTime, Micros};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{FlockType, fcntl_getlk};
use siphasher::sip::SipHasher13;

use crate::spool::{SpoolKind, SpoolPlace};

/// So many agents of one tap can announce themselves on a host.
const SEATS: usize = 8;

pub struct Presence {
    /// The empty file `.TAP.running`, on which every live agent of the tap holds a shared lock.
    file: Option<File>,
    seat: Option<Seat>,
}

impl Presence {
    /// Trouble is logged, and never stops the tap.
    pub fn announce(spool_dir: &Path, tap: &str, hash_key: [u8; 16]) -> Presence {
        let path = spool_dir.join(format!(".{tap}.running"));
        let lock = || {
            let file = File::options().read(true).append(true).create(true).open(&path)?;
            fcntl_lock(&file, FlockOperation::NonBlockingLockShared)?;
            std::io::Result::Ok(file)
        };
        let warn = |error: &std::io::Error| {
            tracing::warn!(tap, "{}: {error}; what this agent drops will be called doubtful", path.display());
        };
        Presence { file: lock().inspect_err(warn).ok(), seat: Seat::take(tap, hash_key) }
    }

    /// Whether another agent of the tap runs. `None` if that cannot be told. Any user of the host could take a seat, so
    /// only the lock proves one.
    pub fn has_company(&self) -> Option<bool> {
        let is_locked = fcntl_getlk(self.file.as_ref()?, &FlockType::WriteLock.into()).ok()?.is_some();
        (is_locked || self.seat.as_ref()?.are_others_free()).then_some(is_locked)
    }
}

/// One of the tap's names among the host's abstract sockets, which need no disk and end with their process.
struct Seat {
    _socket: UnixDatagram,
    others: Vec<SocketAddr>,
}

impl Seat {
    fn take(tap: &str, hash_key: [u8; 16]) -> Option<Seat> {
        let tap = SipHasher13::new_with_key(&hash_key).hash(format!("agent of {tap}").as_bytes());
        let name = |seat| SocketAddr::from_abstract_name(format!("crosstap-tap/{tap:016x}/{seat}")).ok();
        let mut others: Vec<_> = (0..SEATS).map(name).collect::<Option<_>>()?;
        let (own, socket) =
            (0..SEATS).find_map(|seat| Some((seat, UnixDatagram::bind_addr(&others[seat]).ok()?)))?;
        others.remove(own);
        Some(Seat { _socket: socket, others })
    }

    fn are_others_free(&self) -> bool {
        let Ok(probe) = UnixDatagram::unbound() else { return false };
        let is_free =
            |seat| probe.connect_addr(seat).is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused);
        self.others.iter().all(is_free)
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
