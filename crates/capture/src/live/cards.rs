//! The frames that cards find damaged, and the losses that only their drivers' own counters have.
//! See journal/bugs/cards-lose-frames-unseen.md for the source that each name is from.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use super::ethtool::{Ethtool, STRIPS_TAGS};
use super::link::{InterfaceState, LinkId};

/// A reading may take a card's firmware milliseconds. With bnxt's own second, it stays within
/// [the delay](super::CARD_COUNTER_DELAY) that is allowed for.
const READING_INTERVAL: Duration = Duration::from_secs(1);

struct Driver {
    name: &'static str,
    /// The counters of lost frames that the interface's own lack. A release need not have all.
    losses: &'static [&'static str],
    /// The interface's `rx_errors` may have frames that were delivered, so `losses` has its other parts.
    has_false_errors: bool,
    /// In promiscuous mode, the card drops frames with an 802.1ad tag for as long as it strips 802.1Q tags.
    must_keep_tags: bool,
}

const USUAL: Driver = Driver { name: "", losses: &[], has_false_errors: false, must_keep_tags: false };

const DRIVERS: &[Driver] = &[
    Driver {
        name: "bnxt_en",
        losses: &[
            "rx_stat_discard",
            "rx_total_buf_errors",
            "rx_discard_packets_cos0",
            "rx_discard_packets_cos1",
            "rx_discard_packets_cos2",
            "rx_discard_packets_cos3",
            "rx_discard_packets_cos4",
            "rx_discard_packets_cos5",
            "rx_discard_packets_cos6",
            "rx_discard_packets_cos7",
        ],
        ..USUAL
    },
    Driver {
        name: "i40e",
        losses: &[
            "port.rx_discards",
            // Its earlier name.
            "port.rx_dropped",
            "port.rx_oversize",
            "port.rx_undersize",
            "port.rx_jabber",
            "port.rx_fragments",
        ],
        ..USUAL
    },
    Driver {
        name: "ice",
        losses: &[
            "rx_crc_errors.nic",
            "illegal_bytes.nic",
            "rx_oversize.nic",
            "rx_undersize.nic",
            "rx_jabber.nic",
            "rx_fragments.nic",
        ],
        has_false_errors: true,
        ..USUAL
    },
    Driver {
        name: "ixgbe",
        losses: &["rx_no_dma_resources", "rx_long_length_errors", "rx_short_length_errors"],
        ..USUAL
    },
    Driver {
        name: "mlx5_core",
        losses: &[
            "rx_discards_phy",
            "rx_wqe_err",
            "rx_buff_alloc_err",
            "rx_oversize_pkts_sw_drop",
            "rx_undersize_pkts_phy",
            "rx_jabbers_phy",
            "rx_fragments_phy",
        ],
        must_keep_tags: true,
        ..USUAL
    },
    #[cfg(test)]
    tests::VETH,
];

pub(super) struct Cards {
    pub ethtool: Ethtool,
    known: BTreeMap<LinkId, Card>,
}

struct Card {
    driver: &'static Driver,
    /// As the interface has last counted them.
    damaged: u64,
    /// The sum of the driver's `losses`, and when it was read.
    lost: Option<(u64, Instant)>,
    drops_service_tags: bool,
}

/// What has been lost since the last reading.
#[derive(Default)]
pub(super) struct Reading {
    pub lost: u64,
    /// More may have been.
    pub failure: Option<io::Error>,
}

impl Cards {
    pub fn new() -> io::Result<Cards> {
        Ok(Cards { ethtool: Ethtool::new()?, known: BTreeMap::new() })
    }

    /// Reads the interface that is captured, and the cards and `members` below it. A new one counts from here on.
    pub fn read(&mut self, top: &InterfaceState, members: &[InterfaceState]) -> Reading {
        let (mut before, mut reading) = (std::mem::take(&mut self.known), Reading::default());
        // A bond or team only adds up its members' counters.
        for link in members.iter().chain([top]).filter(|link| !link.is_bundle) {
            let mut card = before.remove(&link.id).unwrap_or_else(|| Card::new(&self.ethtool, link));
            reading.lost += card.handle_damaged(link.counters.damaged);
            match card.read(&self.ethtool, link.id) {
                Ok(lost) => reading.lost += lost,
                Err(error) => reading.failure = Some(error),
            }
            self.known.insert(link.id, card);
        }
        reading
    }

    /// Whether a card drops frames with an 802.1ad tag, and this process may not change that.
    pub fn drop_service_tags(&self) -> bool {
        self.known.values().any(|card| card.drops_service_tags)
    }
}

impl Card {
    fn new(ethtool: &Ethtool, link: &InterfaceState) -> Card {
        // Its requests do not reach into other namespaces.
        let name = link.id.namespace.is_none().then(|| ethtool.driver(link.id.index)).flatten();
        let driver = DRIVERS.iter().find(|driver| Some(driver.name) == name.as_deref()).unwrap_or(&USUAL);
        Card { driver, damaged: link.counters.damaged, lost: None, drops_service_tags: false }
    }

    /// Returns how many more frames were lost in that way.
    fn handle_damaged(&mut self, total: u64) -> u64 {
        let more = total.saturating_sub(std::mem::replace(&mut self.damaged, total));
        if self.driver.has_false_errors { 0 } else { more }
    }

    /// The same by the driver's counters, if they are due.
    fn read(&mut self, ethtool: &Ethtool, LinkId { index, .. }: LinkId) -> io::Result<u64> {
        let (Driver { losses, must_keep_tags, .. }, now) = (self.driver, Instant::now());
        if losses.is_empty() || self.lost.is_some_and(|(_, read_at)| now < read_at + READING_INTERVAL) {
            return Ok(0);
        }
        let strips_tags = *must_keep_tags && ethtool.has_flag(index, STRIPS_TAGS);
        self.drops_service_tags = strips_tags && ethtool.clear_flag(index, STRIPS_TAGS).is_err();
        if strips_tags && !self.drops_service_tags && self.lost.is_some() {
            return Err(io::Error::other("the card has stripped tags again"));
        }
        let counters = ethtool.counters(index)?;
        let total: u64 = counters.iter().filter(|(name, _)| losses.contains(&&**name)).map(|own| own.1).sum();
        // A driver may reset its counters, which comes with an outage.
        Ok(self.lost.replace((total, now)).map_or(0, |(before, _)| total.saturating_sub(before)))
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use crosstap_testkit::{enter_namespace, ip};
    use crosstap_timing::CaptureTime;
    use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

    use super::*;
    use crate::live::clock::wall_clock_ns;
    use crate::live::link::{Counters, Links};
    use crate::{CapturePath, Interface, InterfaceOptions};

    /// It stands for a card. Only its driver counts the frames that end in XDP.
    pub const VETH: Driver = Driver {
        name: "veth",
        losses: &["no_such_counter", "rx_queue_0_xdp_drops"],
        has_false_errors: true,
        must_keep_tags: true,
    };
    const CARD: i32 = 77;

    fn open(path: CapturePath) -> Interface {
        Interface::open("card", InterfaceOptions { path, rings: 1, buffer_bytes: 16 << 20 }).unwrap()
    }

    fn add_card() {
        ip(&format!("link add name card index {CARD} type veth peer name wire"));
        ip(
            "link set card addrgenmode none; link set wire addrgenmode none; link set card up; link set wire up",
        );
    }

    #[test]
    fn a_loss_that_only_the_driver_counts_is_a_gap() {
        if !enter_namespace() {
            return;
        }
        add_card();
        ip("addr add 10.9.0.2/24 dev wire; neigh add 10.9.0.1 lladdr 02:02:02:02:02:02 dev wire");
        let (mut interface, socket) = (open(CapturePath::Xdp), UdpSocket::bind("10.9.0.2:0").unwrap());
        let mut after_sending = |frames| {
            (0..frames).for_each(|_| _ = socket.send_to(&[0], "10.9.0.1:9").unwrap());
            let sent = CaptureTime::from_micros(wall_clock_ns() / 1000);
            std::thread::sleep(READING_INTERVAL);
            let round = interface.poll().unwrap();
            (round.dropped, round.gap_until >= Some(sent))
        };
        assert_eq!([7, 0, 2].map(&mut after_sending), [(7, true), (0, false), (2, true)]);
    }

    #[test]
    fn errors_are_losses_unless_the_driver_counts_delivered_frames_among_them() {
        if !enter_namespace() {
            return;
        }
        add_card();
        ip("link add name other index 78 type bridge");
        let with_errors = |index, damaged| {
            let mut link = Links::new().unwrap().get(LinkId::here(index)).unwrap().unwrap();
            link.counters = Counters { damaged, ..link.counters };
            link
        };
        for (index, lost) in [(CARD, 0), (78, 5)] {
            let (mut alone, mut bonded) = (Cards::new().unwrap(), Cards::new().unwrap());
            let mut read = |damaged| {
                let (card, mut bond) = (with_errors(index, damaged), with_errors(1, damaged));
                bond.is_bundle = true;
                [alone.read(&card, &[]).lost, bonded.read(&bond, &[card]).lost]
            };
            assert_eq!([100, 105, 105].map(&mut read), [[0; 2], [lost; 2], [0; 2]]);
        }
    }

    #[test]
    fn a_card_that_would_drop_service_tags_is_told_to_keep_all_tags() {
        if !enter_namespace() {
            return;
        }
        add_card();
        let (all, strips) =
            (capabilities(None).unwrap(), || Ethtool::new().unwrap().has_flag(CARD, STRIPS_TAGS));
        let effective = CapabilitySet::NET_RAW | CapabilitySet::BPF;
        set_capabilities(None, CapabilitySets { effective, ..all }).unwrap();
        assert!(open(CapturePath::Packet).drops_service_tags() && strips());
        set_capabilities(None, all).unwrap();
        assert!(!open(CapturePath::Packet).drops_service_tags() && !strips());
    }
}
