//! A connection's state survives encoding exactly. Damaged state is refused, or else works without a panic.

#![no_main]

use crosstap_fuzz::{RULES, Script};
use crosstap_tcp::{Bound, Connection, STATE_VERSION};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for version in 1..=STATE_VERSION {
        Connection::decode(&mut &input[..], version);
    }

    let script = Script::new(input);
    let Some(((tap, first), others)) = script.packets.split_first() else { return };
    let (before, after) = others.split_at(others.len() * 3 / 4);
    let play = |connection: &mut Connection, packets: &[(_, crosstap_packet::Packet)]| {
        for (tap, packet) in packets {
            if packet.segment.time >= connection.last_seen() {
                connection.observe(&mut &[(*tap, &packet.segment)][..], Bound::NONE, &RULES);
            }
        }
        connection.record(&first.key, &RULES);
    };
    let mut connection = Connection::open(*tap, &first.segment, &RULES);
    play(&mut connection, before);
    let mut bytes = Vec::new();
    connection.encode(&mut bytes);
    assert_eq!(Connection::decode(&mut &bytes[..], STATE_VERSION), Some(connection));

    script.damage(&mut bytes);
    if let Some(mut damaged) = Connection::decode(&mut &bytes[..], STATE_VERSION) {
        play(&mut damaged, after);
    }
});
