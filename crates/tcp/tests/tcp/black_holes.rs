//! A link drops every full segment and lets small packets pass, as a path with too small an MTU does.

use crosstap_packet::{Marks, TapId};

use crate::network::link_losses;
use crate::script::*;

const D: TapId = 3;
const FULL: u32 = 1_400;

#[derive(Clone, Copy, Debug)]
enum End {
    Silence,
    Reset,
    /// The server closes its side, and the client's answer passes.
    Fin,
}

/// The client uploads three segments, and retransmits them in vain.
#[derive(Clone, Copy, Debug)]
struct BlackHole {
    /// The taps of the client's packets, and of the server's.
    routes: [&'static [TapId]; 2],
    /// How many of the client's taps show its full segments.
    reach: usize,
    /// The last segment is short, and so it arrives.
    has_short_tail: bool,
    retries: usize,
    end: End,
    stack: Stack,
}

impl BlackHole {
    fn sightings(self) -> Vec<Sighting> {
        let full = |ms, index: u32| client(ms, "A", 1_000 + index * FULL, 5_000, FULL);
        let tail = client(100.2, "A", 1_000 + 2 * FULL, 5_000, if self.has_short_tail { 300 } else { FULL });
        let next = tail.segment.seq + tail.segment.len;
        let mut sent = after_handshake([full(100.0, 0), full(100.1, 1), tail]);
        let retries = if self.has_short_tail {
            sent.push(ack(110.0, 0).sacking(tail.segment.seq, next, Marks::SACK));
            [full(150.0, 0), full(150.1, 1), full(420.0, 0), full(950.0, 0), full(2e3, 0)]
        } else {
            [full(220.0, 2), full(490.0, 0), full(1_040.0, 0), full(2e3, 0), full(4e3, 0)]
        };
        sent.extend(&retries[..self.retries]);
        let ms = retries[self.retries - 1].ms() + 200.0;
        match self.end {
            End::Silence => {}
            End::Reset => sent.push(server(ms, "RA", 5_000, 1_000, 0)),
            End::Fin => sent.extend([
                server(ms, "FA", 5_000, 1_000, 0),
                client(ms + 30.0, "A", next, 5_001, 0),
                client(ms + 9e3, "A", 1_000, 5_001, FULL),
            ]),
        }
        let mut ids = [100, 7_000];
        let along_route = |packet: Sighting| {
            let side = packet.segment.sender as usize;
            ids[side] += 1;
            let packet = self.stack.dress(packet, ids[side], [1_000 + packet.ms() as u32, 0]);
            let reach = if packet.segment.len == FULL { self.reach } else { usize::MAX };
            self.routes[side].iter().take(reach).scan(packet, |sighting, &tap| {
                *sighting = sighting.routed(tap, 2.0);
                Some(*sighting)
            })
        };
        sent.into_iter().flat_map(along_route).collect()
    }

    fn resent(self) -> u32 {
        self.retries as u32 + u32::from(matches!(self.end, End::Fin))
    }
}

fn black_holes(routes: [&'static [TapId]; 2], reach: usize) -> impl Iterator<Item = BlackHole> {
    let senders = Stack::ALL.into_iter().flat_map(|stack| [(stack, false), (stack, true)]);
    senders.flat_map(move |(stack, has_short_tail)| {
        let courses =
            (1..=5).flat_map(|retries| [End::Silence, End::Reset, End::Fin].map(|end| (retries, end)));
        courses.map(move |(retries, end)| BlackHole { routes, reach, has_short_tail, retries, end, stack })
    })
}

#[test]
fn data_that_never_reached_the_next_tap_is_lost_on_that_link_however_soon_the_sender_gives_up() {
    let layouts: [[&[TapId]; 2]; 6] = [
        [&[A, C], &[C, A]],
        [&[A, C], &[B]],
        [&[A, C], &[]],
        [&[A, C, D], &[D, C, A]],
        [&[A, C, D], &[B]],
        [&[A, C, D], &[]],
    ];
    for routes in layouts {
        for case in (1..routes[0].len()).flat_map(|reach| black_holes(routes, reach)) {
            let (records, losses) = link_losses(&case.sightings());
            let (own, resent) = (&records[0].c2s, case.resent());
            let link = (routes[0][case.reach - 1], routes[0][case.reach]);
            // Without the ACKs, a lone probe of the tail does not show that the earlier segments are missed.
            if routes[1].is_empty() && resent == 1 && !case.has_short_tail {
                assert_eq!(own.lost_after_tap, None, "{case:?}");
                continue;
            }
            // With bare headers too, the last of three taps may be a mirror that shows only samples.
            let is_bare = !(case.stack.has_ids || case.stack.has_timestamps);
            if routes[1].is_empty() && is_bare && case.reach == 2 && own.retransmissions.is_none() {
                continue;
            }
            assert_eq!(
                (own.retransmissions, own.lost_before_tap, own.lost_between_taps, own.lost_after_tap),
                (Some(resent), Some(0), Some(resent), Some(0)),
                "{case:?}"
            );
            assert_eq!(losses, [(link, resent)].into(), "{case:?}");
        }
    }
}

#[test]
fn a_black_hole_behind_the_last_tap_is_on_no_link() {
    let layouts: [[&[TapId]; 2]; 5] =
        [[&[A], &[A]], [&[A], &[B]], [&[A, C], &[C, A]], [&[A, C], &[B]], [&[A, C, D], &[D, C, A]]];
    for case in layouts.into_iter().flat_map(|routes| black_holes(routes, routes[0].len())) {
        let (records, losses) = link_losses(&case.sightings());
        let own = &records[0].c2s;
        assert_eq!(own.retransmissions, Some(case.resent()), "{case:?}");
        assert_eq!((own.lost_between_taps.unwrap_or(0), losses.len()), (0, 0), "{case:?}");
        // Without a SACK, only the segment that the receiver waits for is known to be lost.
        let unsure = own.unclassified.unwrap();
        assert_eq!(own.lost_after_tap, Some(case.resent() - unsure), "{case:?}");
    }
}
