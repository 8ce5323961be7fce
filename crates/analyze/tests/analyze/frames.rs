//! Frames that trip analyzers, from their bytes to the record.

use crosstap_analyze::TapInput;
use crosstap_packet::{Flags, Frame, Skip, link_type};
use crosstap_record::{Handshake, Path, Record};
use crosstap_timing::CaptureTime;

use crate::drive::{AMPLE_BYTES, analyse};

const CLIENT: ([u8; 4], u16) = ([10, 0, 0, 1], 40_000);
const SERVER: ([u8; 4], u16) = ([10, 0, 0, 2], 443);
const MORE_FRAGMENTS: u16 = 1 << 13;

/// What an IPv4 packet carries, and in which direction.
#[derive(Clone)]
struct Sent {
    from_client: bool,
    id: u16,
    fragment: u16,
    payload: Vec<u8>,
}

fn segment(from_client: bool, flags: Flags, seq: u32, ack: u32, len: usize) -> Sent {
    let (from, to) = if from_client { (CLIENT, SERVER) } else { (SERVER, CLIENT) };
    let (ports, numbers) = ([from.1, to.1].map(u16::to_be_bytes), [seq, ack].map(u32::to_be_bytes));
    let rest = [0x50, flags.0, 1, 0, 0, 0, 0, 0];
    let payload = [ports.as_flattened(), numbers.as_flattened(), &rest, &vec![0; len]].concat();
    Sent { from_client, id: 0, fragment: 0, payload }
}

/// A handshake, then `len` bytes from the client and their acknowledgement.
fn upload(len: usize) -> [Sent; 5] {
    [
        segment(true, Flags::SYN, 99, 0, 0),
        segment(false, Flags::SYN | Flags::ACK, 499, 100, 0),
        segment(true, Flags::ACK, 100, 500, 0),
        segment(true, Flags::ACK, 100, 500, len),
        segment(false, Flags::ACK, 500, 100 + len as u32, 0),
    ]
}

/// Each direction has its own VLAN. A length that does not fit the IP header is left at zero, as TSO does.
fn ethernet(sent: &Sent) -> Vec<u8> {
    let (from, to, vlan) = if sent.from_client { (CLIENT, SERVER, 10) } else { (SERVER, CLIENT, 20) };
    let ip_len = u16::try_from(20 + sent.payload.len()).unwrap_or(0);
    let words = [0x8100, vlan, 0x0800, 0x4500, ip_len, sent.id, sent.fragment, 0x4006, 0];
    [&[0; 12], words.map(u16::to_be_bytes).as_flattened(), &from.0, &to.0, &sent.payload].concat()
}

/// A tap that sees a frame every 10 ms and keeps its first 96 bytes, of those that `sees` lets through.
fn tap(name: &str, sent: &[Sent], sees: fn(&Sent) -> bool) -> TapInput {
    let mut frames = (1..).zip(sent.to_vec()).filter(move |(_, sent)| sees(sent));
    TapInput::new(name, move |inlet| {
        let Some((count, sent)) = frames.next() else { return false };
        let bytes = ethernet(&sent);
        let (data, wire_len) = (&bytes[..bytes.len().min(96)], bytes.len() as u32);
        inlet.frame(
            &Frame {
                time: CaptureTime::from_millis(10 * count),
                link_type: link_type::ETHERNET,
                wire_len,
                data,
            },
            false,
        );
        true
    })
}

#[track_caller]
fn assert_clean_upload(records: &[Record], len: u64) {
    let [record] = records else { panic!("{records:#?}") };
    assert_eq!((record.handshake, record.c2s.packets, record.s2c.packets), (Handshake::Complete, 3, 2));
    assert_eq!((record.c2s.bytes, record.c2s.gaps, record.c2s.retransmissions), (len, Some(0), Some(0)));
}

#[test]
fn directions_on_their_own_links_and_vlans_make_one_record() {
    let sent = upload(100);
    let taps = vec![tap("out", &sent, |sent| sent.from_client), tap("back", &sent, |sent| !sent.from_client)];
    let (records, _) = analyse(taps, 2, AMPLE_BYTES);
    assert_clean_upload(&records, 100);
    assert_eq!(records[0].path, Path::Asymmetric);
}

#[test]
fn an_ip_length_of_zero_is_taken_from_the_wire() {
    let (records, _) = analyse(vec![tap("a", &upload(70_000), |_| true)], 2, AMPLE_BYTES);
    assert_clean_upload(&records, 70_000);
}

#[test]
fn later_fragments_join_their_first_one_and_an_orphan_is_only_counted() {
    let [syn, syn_ack, ack, data, last_ack] = upload(3_000);
    let [first, second, third] = [0, 1_480, 2_960].map(|offset: usize| {
        let end = data.payload.len().min(offset + 1_480);
        let fragment = offset as u16 / 8 + if end < data.payload.len() { MORE_FRAGMENTS } else { 0 };
        Sent { id: 7, fragment, payload: data.payload[offset..end].to_vec(), ..data }
    });
    let orphan = Sent { id: 8, ..third.clone() };
    let sent = [syn, syn_ack, ack, second, orphan, first, third, last_ack];
    let (records, outcome) = analyse(vec![tap("a", &sent, |_| true)], 2, AMPLE_BYTES);
    assert_clean_upload(&records, 3_000);
    let skipped: Vec<_> = outcome.counters.skipped.iter().filter(|&(_, count)| count > 0).collect();
    assert_eq!(skipped, [(Skip::Fragment, 3)]);
}
