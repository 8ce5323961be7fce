//! Declarations of NATs.

use crosstap_config::{Nat, load_nats};

const SOUND: &str = r#"[[nat]]
name = "east"
inside = ["100.64.0.0/10", "2001:db8::/32"]
pool = ["203.0.113.0/24"]
inside-taps = ["in"]
outside-taps = ["out-a", "out-b"]
bypass = ["192.0.2.0/24"]
nat64 = "64:ff9b::/96"
"#;

fn load(text: &str) -> Result<String, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), text).unwrap();
    let nats = load_nats(file.path()).map_err(|error| error.to_string())?;
    Ok(nats.iter().map(Nat::to_string).collect())
}

#[test]
fn a_declaration_is_written_as_it_was_read() {
    assert_eq!(load(SOUND).unwrap(), SOUND);
}

#[test]
fn a_bad_declaration_is_refused_with_its_line_and_its_fault() {
    for (old, new, fault) in [
        ("100.64.0.0/10", "100.64.0.1/10", ":3: inside: 100.64.0.1/10 has bits set"),
        ("\"203.0.113.0/24\"", "", ":4: pool: must not be empty"),
        ("203.0.113.0/24", "100.100.0.0/16", ":4: pool: 100.100.0.0/16 overlaps 100.64.0.0/10"),
        ("inside-taps", "inside_taps", ":5: unknown field `inside_taps`"),
        ("outside-taps = [\"out-a\", \"out-b\"]", "", "missing field `outside-taps`"),
        ("/96", "/80", ":8: nat64: must be an IPv6 prefix of"),
        ("nat64", "# nat64", ":3: inside: has IPv6, but `pool` has none"),
        (", \"2001:db8::/32\"", "", ":8: nat64: needs IPv6 in `inside`"),
    ] {
        let error = load(&SOUND.replace(old, new)).unwrap_err();
        assert!(error.contains(fault), "{error}");
    }
}

#[test]
fn two_nats_may_share_a_private_range_at_different_taps_but_no_pool() {
    let beside = |changes: &[(&str, &str)]| {
        load(
            &changes
                .iter()
                .fold(SOUND.to_owned(), |text, (old, new)| text.replace(old, new))
                .chars()
                .chain(SOUND.chars())
                .collect::<String>(),
        )
    };
    let (name, pool, tap) = (("east", "west"), ("113.0/24", "114.0/24"), ("\"in\"", "\"in-2\""));
    beside(&[name, pool, tap]).unwrap();
    assert!(beside(&[pool, tap]).unwrap_err().contains("\"east\" is given twice"));
    assert!(beside(&[name, tap]).unwrap_err().contains("the pool of west"));
    assert!(beside(&[name, pool]).unwrap_err().contains("inside west at the same tap, in"));
}
