//! Which records are legs of a declared NAT.

use std::sync::Arc;

use crosstap_export::{Exporter, Labels, Nats, PrefixGroups, decode_records, seal};
use crosstap_record::{Nat, Record, RecordBatch, TrackerOutput};
use crosstap_testkit::RecordMaker;

#[test]
fn any_tap_stands_in_for_inside_taps_that_are_all_absent_unless_two_nats_could_be_meant() {
    let nat = |inside: &str| Nat {
        inside: vec![inside.parse().unwrap()],
        inside_taps: vec!["absent".into()],
        ..Nat::default()
    };
    let record = Record {
        client: ([10, 0, 0, 1], 40_000).into(),
        server: ([192, 0, 2, 1], 443).into(),
        ..RecordMaker::new(1, 1).next().unwrap()
    };
    for (other, is_leg) in [("100.64.0.0/10", true), ("10.0.0.0/16", false)] {
        let groups = PrefixGroups::default().with_nats(Nats::new(vec![nat("10.0.0.0/8"), nat(other)]));
        assert_eq!(
            Labels::new(vec![("access".into(), String::new())], groups).leg_of(&record).is_some(),
            is_leg
        );
    }
}

#[test]
fn a_record_is_exported_as_the_leg_that_its_addresses_and_taps_make_it() {
    let nat = |name: &str, pool: &str| Nat {
        name: name.into(),
        inside: vec!["100.64.0.0/10".parse().unwrap(), "2001:db8::/32".parse().unwrap()],
        pool: vec![pool.parse().unwrap()],
        bypass: vec!["192.0.2.0/24".parse().unwrap()],
        nat64: "64:ff9b::/96".parse().ok(),
        inside_taps: vec![format!("{name}-in")],
        outside_taps: vec!["peer".into()],
    };
    let nats = Nats::new(vec![nat("east", "203.0.113.0/25"), nat("west", "203.0.113.128/25")]);
    let taps = ["east-in", "west-in", "peer"].map(|tap| (tap.into(), String::new()));
    let mut exporter =
        Exporter::new(Arc::new(Labels::new(taps.into(), PrefixGroups::default().with_nats(nats))));
    let cases = [
        ("100.64.0.1", "198.51.100.1", 1, "west inside client"),
        ("100.64.0.1", "198.51.100.1", 0, "east inside client"),
        ("198.51.100.1", "100.64.0.1", 0, "east inside server"),
        ("203.0.113.1", "198.51.100.1", 2, "east outside client"),
        ("198.51.100.1", "203.0.113.200", 2, "west outside server"),
        ("2001:db8::1", "64:ff9b::198.51.100.1", 0, "east inside client"),
        ("100.64.0.1", "203.0.113.200", 0, "east inside client"),
        ("100.64.0.1", "198.51.100.1", 2, ""),
        ("100.64.0.1", "100.64.0.2", 0, ""),
        ("100.64.0.1", "192.0.2.1", 0, ""),
        ("100.64.0.1", "203.0.113.1", 0, ""),
        ("2001:db8::1", "64:ff9b::192.0.2.1", 0, ""),
        ("2001:db8::1", "3fff::1", 0, ""),
    ];
    let like = RecordMaker::new(1, 3).next().unwrap();
    let records = cases.iter().zip(0..).map(|(&(client, server, tap, _), port)| {
        let [client, server] =
            [client, server].map(|ip| std::net::SocketAddr::new(ip.parse().unwrap(), port));
        let mut record = Record { client, server, ..like.clone() };
        (record.c2s.taps, record.s2c.taps) = ([tap][..].into(), [tap][..].into());
        record
    });
    exporter.write(&RecordBatch::from_iter(records));
    let (mut labels, mut read) = (Labels::default(), Vec::new());
    decode_records(seal("test", vec![exporter.cut()]).remove(0).bytes, &mut labels, |own| read.push(own))
        .unwrap();
    let legs = read.iter().map(|record| {
        let words =
            record.nat.map(|own| [labels.nat_name(own.nat), own.leg.as_str(), own.end.as_str()].join(" "));
        words.unwrap_or_default()
    });
    assert_eq!(Vec::from_iter(legs), cases.map(|case| case.3));
}
