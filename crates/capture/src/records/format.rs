//! The capture formats that are read, each with the state of its reader.

use crosstap_packet::link_type;

use super::erf;
use super::pcap::{self, Dialect, Pcap};
use super::pcapng::{self, Section};
use super::record::{Other, PacketRecord};
use super::snoop::{self, Snoop};

pub(super) enum CaptureFormat {
    Pcap(Pcap),
    PcapNg(Section),
    PcapDialect(Pcap, Dialect),
    Erf,
    Snoop(Snoop),
    /// Before the first header.
    Unknown,
}

impl CaptureFormat {
    /// The record that `unread` starts with, as it was written.
    #[inline]
    pub fn record(&self, unread: &[u8]) -> Result<PacketRecord, Other> {
        match self {
            CaptureFormat::Pcap(pcap) => pcap.record(unread),
            CaptureFormat::PcapNg(section) => section.record(unread),
            CaptureFormat::PcapDialect(pcap, dialect) => pcap.record_in(*dialect, unread),
            CaptureFormat::Erf => erf::record(unread),
            CaptureFormat::Snoop(snoop) => snoop.record(unread),
            CaptureFormat::Unknown => Err(Other::Header),
        }
    }

    /// The record that `unread` starts with, if it is plain pcap or pcapng, has its frame's time and reports no drops.
    #[inline(always)]
    pub fn usual_record(&self, unread: &[u8]) -> Option<PacketRecord> {
        match self {
            CaptureFormat::Pcap(pcap) => pcap.record(unread).ok(),
            CaptureFormat::PcapNg(section) => section.record(unread).ok().filter(|record| {
                record.link_type != erf::LINK_TYPE && record.dropped == 0 && !record.has_stand_in
            }),
            _ => None,
        }
        .filter(|record| record.link_type != link_type::NFLOG)
    }
}

pub(super) fn is_header(start: &[u8]) -> bool {
    pcap::is_header(start) || pcapng::is_header(start) || snoop::is_header(start)
}
