use std::net::{IpAddr, Ipv4Addr};

use crosstap_export::PrefixGroups;
use rand::{Rng, SeedableRng};

fn group<'a>(groups: &'a PrefixGroups, address: &str) -> Option<&'a str> {
    groups.group_of(address.parse().unwrap()).map(|group| &*groups.names()[usize::from(group)])
}

#[test]
fn a_list_may_be_typed_or_saved_from_a_spreadsheet() {
    let text = "\u{feff}Prefix;Group\r\n# comment\r\n\r\n10.0.0.0/8  mobile north # remark\r\n;\r\n\
                \"10.1.0.0/16\",\"core\",\r\n10.1.2.3\tDNS #2\r::/0;v6\r\n";
    let groups = PrefixGroups::parse(text).unwrap();
    let found =
        ["10.0.0.0", "10.1.2.2", "10.1.2.3", "10.2.0.0", "11.0.0.0", "ffff::1"].map(|a| group(&groups, a));
    assert_eq!(
        found,
        [Some("mobile north"), Some("core"), Some("DNS #2"), Some("mobile north"), None, Some("v6")]
    );
}

#[test]
fn netmasks_and_ranges_are_understood() {
    for line in [
        "10.0.0.0 255.0.0.0 my home",
        "10.0.0.0/255.0.0.0 my home",
        "\"10.0.0.0\",\"255.0.0.0\",\"my home\"",
        "10.0.0.0 0.255.255.255 my home",
        "10.0.0.0 /8 my home",
        "10.0.0.0 / 8 my home",
        "10.0.0.0 - 10.255.255.255 my home",
        "10.0.0.0-10.255.255.255;my home",
        "10.0.0.0 \u{2013} 10.255.255.255 my home",
    ] {
        let groups = PrefixGroups::parse(&format!("Network,Name\n{line}")).unwrap();
        let found = ["9.255.255.255", "10.0.0.0", "10.255.255.255", "11.0.0.0"].map(|a| group(&groups, a));
        assert_eq!(found, [None, Some("my home"), Some("my home"), None], "{line}");
    }
    let groups =
        PrefixGroups::parse("::5 - ::9 inner\n::3-::a outer\n::8/127 pair\n::b/128 2 floor").unwrap();
    let found = ["::2", "::4", "::5", "::9", "::a", "::b"].map(|a| group(&groups, a));
    assert_eq!(found, [None, Some("outer"), Some("inner"), Some("pair"), Some("outer"), Some("2 floor")]);
}

#[test]
fn titles_say_which_columns_to_read() {
    for text in [
        "Group,Prefix\nZ\u{fc}rich,10.0.0.0/8",
        "sep=;\nprefix;group\n10.0.0.0/8;Zu\u{308}rich",
        "prefix,group,Remarks\n10.0.0.0/8,Z\u{fc}rich,\"checked, twice\"",
        "id\tName\tNetwork\tNetmask\n7\tZ\u{fc}rich\t10.0.0.0\t255.0.0.0",
        ",network,length,name\n,10.0.0.0,8,Z\u{fc}rich",
        "prefix,group,\"Remarks\n(free text)\"\r\n10.0.0.0/8,Z\u{fc}rich,\"two\n\n11.0.0.0/8,\"\"x\"\"\"\r\n",
        "prefix,group,Remarks\n12.0.0.0/8,a,\"stray\n10.0.0.0/8,Z\u{fc}rich,\"stray",
        "::ffff:10.0.0.0/104 Z\u{fc}rich",
        "::ffff:10.0.0.0 - ::ffff:10.255.255.255 Z\u{fc}rich",
        "start;end;name\n10.0.0.0;10.255.255.255;Z\u{fc}rich",
    ] {
        let groups = PrefixGroups::parse(text).unwrap();
        let found = ["9.255.255.255", "10.255.255.255", "11.0.0.0"].map(|a| group(&groups, a));
        assert_eq!(found, [None, Some("Z\u{fc}rich"), None], "{text}");
    }
    for (text, cause) in [
        ("network,bits,name\n10.0.0.0,8,a", "which cells"),
        ("network,Maske,name\n10.0.0.0,255.0.0.0,a", "which cells"),
        ("network,length,name\n10.0.0.0,,a", "length is missing"),
        ("group,prefix\na,10.0.0.0/8,11.0.0.0/8", "more cells"),
        ("group,prefix\na,10.0.0.0/8 11.0.0.0/8", "not one prefix"),
    ] {
        let error = PrefixGroups::parse(text).unwrap_err().to_string();
        assert!(error.starts_with("line 2: ") && error.contains(cause), "{error}");
    }
}

#[test]
fn lines_within_a_cell_count_in_an_errors_number() {
    let error = PrefixGroups::parse("prefix,group,note\n10.0.0.0/8,a,\"x\ny\"\nbad,b,").unwrap_err();
    assert_eq!(error.line, 4);
}

#[test]
fn a_doubtful_line_is_refused_by_number() {
    for (line, cause) in [
        ("10.0.0.1/8 a", "did you mean 10.0.0.0/8"),
        ("010.0.0.0/8 a", "not an address"),
        ("10.0.0.0/33 a", "not an address"),
        ("10.0.0.0/8", "a group's name"),
        ("10.0.0.0/8,a,b", "one name"),
        ("192.0.2.0/24 other", "line 1 already puts"),
        ("192.0.2.0 255.255.255.0 other", "line 1 already puts"),
        ("10.0.0.1 255.0.0.0 a", "did you mean 10.0.0.0/8"),
        ("10.0.0.0 255.0.0.0", "a group's name"),
        ("10.0.0.0 255.0.255.0 a", "not a netmask"),
        ("10.0.0.0,10.0.0.9,a", "not a netmask"),
        ("10.0.0.9 - 10.0.0.1 a", "to a higher one"),
        ("10.0.0.9 - ffff:: a", "of its family"),
        ("10.0.0.1-20 a", "not an address"),
        ("10.0.0.* a", "not an address"),
        ("192.0.1.0 - 192.0.2.9 a", "partly overlaps line 1"),
        ("10.0.0.0 8 a", "where the name begins"),
        ("10.0.0.1 - 20 a", "where the name begins"),
        ("10.0.0.0 mask 255.0.0.0 a", "where the name begins"),
        ("10.0.0.0 0xff000000 a", "where the name begins"),
        ("10.0.0.0 255.000.000.000 a", "where the name begins"),
        ("10.0.0.0 to 10.0.0.9 a", "where the name begins"),
        ("10.0.0.0/8 172.16.0.0/12 a", "where the name begins"),
        ("10.0.0.0/8 - 11.0.0.0/8 a", "where the name begins"),
    ] {
        let error = PrefixGroups::parse(&format!("192.0.2.0/24 first\n{line}")).unwrap_err().to_string();
        assert!(error.starts_with("line 2: ") && error.contains(cause), "{error}");
    }
}

#[test]
fn the_longest_prefix_wins_as_in_a_plain_search() {
    let mut rng = rand::rngs::SmallRng::seed_from_u64(1);
    for _ in 0..100 {
        // Within the last 256 addresses, so that prefixes nest and reach the end of the space.
        let prefix = |_| (rng.random_range(0..=8), rng.random::<u32>() | !255);
        let prefixes: Vec<(u32, u32)> =
            (0..12).map(prefix).map(|(free, bits)| (free, bits >> free << free)).collect();
        let name = |&(free, first): &(u32, u32)| format!("{}/{}", Ipv4Addr::from_bits(first), 32 - free);
        let groups =
            PrefixGroups::parse(&prefixes.iter().map(|p| format!("{0} {0}\n", name(p))).collect::<String>());
        let groups = groups.unwrap();
        for address in !511..=u32::MAX {
            let expected =
                prefixes.iter().filter(|&&(free, first)| address >> free << free == first).min().map(name);
            assert_eq!(group(&groups, &IpAddr::from(address.to_be_bytes()).to_string()), expected.as_deref());
        }
    }
}
