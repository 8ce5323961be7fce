//! Tables of autonomous systems, in the forms in which they are published.

use crosstap_export::AutonomousSystems;

/// Written with the Python package `mmdb-writer`. The first network has the field `autonomous_system_number`, and the
/// second has `asn`.
const MMDB: &[u8] = include_bytes!("systems.mmdb");
/// The same, with a number in `asn` and text in `autonomous_system_number`.
const OTHER_TYPES: &[u8] = include_bytes!("systems-other-types.mmdb");

#[test]
fn every_form_gives_the_same_numbers() {
    let texts = [
        "192.0.2.0/24 64500\r2001:db8::/32 4200000000\r",
        "; a remark\n192.0.2.0/24\t64500\n192.0.2.0/24\t9\n2001:db8::/32 AS4200000000 Example Net\n",
        "192.0.2.0\t24\t64500_9\r\n2001:db8::\t32\t{4200000000,9}\r\n",
        "192.0.2.0\t192.0.2.255\t64500\tNO\n192.0.3.0\t192.0.3.9\t0\tNone\n2001:db8::\t2001:db8::ffff\t4200000000",
        "network,autonomous_system_number,name\n192.0.2.0/24,64500,\"A, Inc.\"\n2001:db8::/32,4200000000,B",
        ",,\nnetwork,number,\n192.0.2.0/24,64500,\n,,\n2001:db8::/32,4200000000,\n,,\n\"\",\"\"\n",
        "192.0.2.0\t24\t64500,64501\n2001:db8::\t32\t4200000000\n198.51.100.0\t24\t701,702",
        "192.0.2.0/24 64500\n2001:db8::/32 4200000000\n198.51.100.0/24 714 360 Networks\n10.0.0.0/8,714,360",
    ];
    for file in texts.map(str::as_bytes).into_iter().chain([MMDB, OTHER_TYPES]) {
        let systems = AutonomousSystems::parse(file).unwrap();
        let found = ["192.0.2.255", "192.0.3.0", "2001:db8::1", "::1"]
            .map(|address| systems.of_either([address.parse().unwrap(); 2]).next());
        assert_eq!(
            found,
            [Some(64500), None, Some(4_200_000_000), None],
            "{}",
            String::from_utf8_lossy(file)
        );
    }
}

#[test]
fn a_table_that_makes_no_sense_is_refused_with_its_cause() {
    for (file, cause) in [
        (&b"192.0.2.0/24 1\n192.0.2.1/24 2"[..], "line 2: 192.0.2.1/24 has bits set"),
        (b"192.0.2.0/24 mobile", "is not an autonomous system's number"),
        (b"10.0.0.1/8 64500", "10.0.0.0/8? (write"),
        (b"192.0.2.0/24,\"64,500\"", "separators of thousands"),
        ("192.0.2.0/24;64\u{a0}500".as_bytes(), "separators of thousands"),
        (b"10.0.0.0/8\t64501\n192.0.2.0/24\t64,500", "line 2: the number that begins with 64 seems"),
        (b"192.0.2.0/24;64,500;Example", "separators of thousands"),
        (b"192.0.2.0/24\t64 500", "separators of thousands"),
        (b"192.0.2.0/24 AS64,500", "separators of thousands"),
        (b"", "no prefix"),
        (&MMDB[..MMDB.len() / 2], "nor a sound MMDB file"),
    ] {
        let error = AutonomousSystems::parse(file).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}
