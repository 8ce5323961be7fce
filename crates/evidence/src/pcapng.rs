//! Fetched packets as a pcapng file, with an interface for each tap.

use std::collections::BTreeMap;
use std::io::Write;

use crosstap_packet::{Marks, STAND_IN_COMMENT, TapId};
use pcap_file::DataLink;
use pcap_file::pcapng::PcapNgWriter;
use pcap_file::pcapng::blocks::enhanced_packet::{EnhancedPacketBlock, EnhancedPacketOption};
use pcap_file::pcapng::blocks::interface_description::{
    InterfaceDescriptionBlock, InterfaceDescriptionOption,
};
use pcap_file::pcapng::blocks::opt_common::CommonOption::Comment;
use pcap_file::pcapng::blocks::section_header::{SectionHeaderBlock, SectionHeaderOption};

use crate::Fetched;

/// What every user of a file has to know.
pub const NOT_ORIGINAL: &str = "The headers are rebuilt from stored fields. Not the originals: checksums, DSCP, IP ECN, DF, \
    the flow label and the urgent pointer are zero. Link headers, tunnels, IP options, payload, and TCP options other than MSS, \
    window scale, timestamps and the first SACK block are left out, and the lengths of headers and IP packets follow from that. \
    The block around a D-SACK has a made-up start. Times are in microseconds, with the tap's clock corrected.";

/// An option's length has 16 bits.
const MAX_COMMENT_CHARS: usize = 16_000;

/// Writes the packets of the taps that are `wanted`. The file's comments say what is not original, and what is missing.
pub fn write_pcapng(
    fetched: &Fetched,
    wanted: impl Fn(TapId) -> bool,
    out: impl Write,
) -> anyhow::Result<()> {
    let missing = fetched.missing().into_iter().map(|lack| format!("Missing: {lack}"));
    let comments = [NOT_ORIGINAL.to_owned()].into_iter().chain(missing).map(|text| {
        SectionHeaderOption::Common(Comment(String::from_iter(text.chars().take(MAX_COMMENT_CHARS)).into()))
    });
    let program =
        SectionHeaderOption::UserApplication(concat!("crosstap ", env!("CARGO_PKG_VERSION")).into());
    let section = SectionHeaderBlock { options: comments.chain([program]).collect(), ..Default::default() };
    let (mut file, mut interfaces) = (PcapNgWriter::with_section_header(out, section)?, BTreeMap::new());
    for (tap, name, _) in fetched.taps().filter(|&(tap, ..)| wanted(tap)) {
        interfaces.insert(tap, interfaces.len() as u32);
        let options = vec![InterfaceDescriptionOption::IfName(name.into())];
        file.write_pcapng_block(InterfaceDescriptionBlock { linktype: DataLink::RAW, snaplen: 0, options })?;
    }
    for (tap, packet) in fetched.packets(wanted) {
        let (headers, original_len) = packet.rebuild_headers();
        let is_restamped = packet.segment.marks.any(Marks::RESTAMPED);
        let comment = is_restamped.then_some(STAND_IN_COMMENT);
        file.write_pcapng_block(EnhancedPacketBlock {
            interface_id: interfaces[&tap],
            timestamp: packet.segment.time.since_zero().to_duration(),
            original_len,
            data: headers.into(),
            options: Vec::from_iter(comment.map(|text| EnhancedPacketOption::Common(Comment(text.into())))),
        })?;
    }
    Ok(file.into_inner().flush()?)
}
