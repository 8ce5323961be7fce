//! The `[[nat]]` tables of a configuration file, or of a file of their own.

use std::path::Path;

use crosstap_record::{NAT64_LENGTHS, Nat, parse_prefix};
use ipnet::IpNet;
use serde::Deserialize;
use toml::Spanned;

use crate::fault::{ConfigError, ConfigFault, Text, checked, distinct};
use crate::names::check_name;

const MAX_NATS: usize = 1000;

type List = Spanned<Vec<Text>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case", expecting = "struct Nat")]
pub(crate) struct RawNat {
    name: Text,
    inside: List,
    pool: List,
    inside_taps: List,
    outside_taps: List,
    #[serde(default)]
    bypass: Vec<Text>,
    nat64: Option<Text>,
}

/// Reads a file's `[[nat]]` tables, and passes over the rest of it.
pub fn load_nats(path: &Path) -> Result<Vec<Nat>, ConfigError> {
    #[derive(Deserialize)]
    struct Tables {
        #[serde(default)]
        nat: Vec<RawNat>,
    }
    let text = std::fs::read_to_string(path).map_err(ConfigError::io(path))?;
    let tables = toml::from_str(&text).map_err(|error| ConfigFault::of_syntax(&text, &error));
    tables.and_then(|tables: Tables| parse(&tables.nat, &[])).map_err(|fault| fault.in_file(path, &text))
}

/// The tables' taps must be among `taps`, unless there are none.
pub(crate) fn parse(tables: &[RawNat], taps: &[&str]) -> Result<Vec<Nat>, ConfigFault> {
    distinct("nat", tables.iter().map(|table| &table.name), MAX_NATS)?;
    let mut nats = Vec::new();
    for table in tables {
        let nat = table.parse(taps)?;
        table.check_families(&nat)?;
        table.check_overlaps(&nat, &nats)?;
        nats.push(nat);
    }
    Ok(nats)
}

impl RawNat {
    fn parse(&self, known: &[&str]) -> Result<Nat, ConfigFault> {
        let tap = |key, name: &Text| {
            if !known.is_empty() && !known.contains(&name.get_ref().as_str()) {
                return Err(ConfigFault::at(name, key, format!("no [[tap]] is named {:?}", name.get_ref())));
            }
            Ok(name.get_ref().clone())
        };
        let taps = |key, list| filled(key, list)?.iter().map(|name| tap(key, name)).collect::<Result<_, _>>();
        let nat64 = |text| match prefix("nat64", text)? {
            IpNet::V6(prefix) if NAT64_LENGTHS.contains(&prefix.prefix_len()) => Ok(prefix),
            _ => {
                Err(ConfigFault::at(text, "nat64", "must be an IPv6 prefix of 32, 40, 48, 56, 64 or 96 bits"))
            }
        };
        Ok(Nat {
            name: checked("nat", &self.name, check_name)?,
            inside: prefixes("inside", filled("inside", &self.inside)?)?,
            pool: prefixes("pool", filled("pool", &self.pool)?)?,
            bypass: prefixes("bypass", &self.bypass)?,
            nat64: self.nat64.as_ref().map(nat64).transpose()?,
            inside_taps: taps("inside-taps", &self.inside_taps)?,
            outside_taps: taps("outside-taps", &self.outside_taps)?,
        })
    }

    /// Every inside address must have a pool to leave by.
    fn check_families(&self, nat: &Nat) -> Result<(), ConfigFault> {
        let has = |prefixes: &[IpNet], is_ipv4| prefixes.iter().any(|own| own.addr().is_ipv4() == is_ipv4);
        if let Some(nat64) =
            self.nat64.as_ref().filter(|_| !(has(&nat.inside, false) && has(&nat.pool, true)))
        {
            return Err(ConfigFault::at(nat64, "nat64", "needs IPv6 in `inside`, and IPv4 in `pool`"));
        }
        let problem = if has(&nat.inside, true) && !has(&nat.pool, true) {
            "has IPv4, but `pool` has none"
        } else if has(&nat.inside, false) && !has(&nat.pool, false) && nat.nat64.is_none() {
            "has IPv6, but `pool` has none; a NAT64 needs its prefix, such as nat64 = \"64:ff9b::/96\""
        } else {
            return Ok(());
        };
        Err(ConfigFault::at(&self.inside, "inside", problem))
    }

    /// No connection may fit two legs.
    fn check_overlaps(&self, nat: &Nat, earlier: &[Nat]) -> Result<(), ConfigFault> {
        let apart = |key, list: &List, own: &[IpNet], others: &[IpNet], whose: String| {
            let overlaps =
                |own: &IpNet| others.iter().find(|other| own.contains(*other) || other.contains(own));
            let found =
                list.get_ref().iter().zip(own).find_map(|(text, own)| Some((text, own, overlaps(own)?)));
            found.map_or(Ok(()), |(text, own, other)| {
                Err(ConfigFault::at(text, key, format!("{own} overlaps {other}, {whose}")))
            })
        };
        apart("pool", &self.pool, &nat.pool, &nat.inside, "which is inside".into())?;
        for other @ Nat { name, .. } in earlier {
            let advice = "declare NATs that share a pool as one";
            apart("pool", &self.pool, &nat.pool, &other.pool, format!("the pool of {name}; {advice}"))?;
            apart("pool", &self.pool, &nat.pool, &other.inside, format!("which is inside {name}"))?;
            apart("inside", &self.inside, &nat.inside, &other.pool, format!("the pool of {name}"))?;
            if let Some(tap) = nat.inside_taps.iter().find(|tap| other.inside_taps.contains(tap)) {
                let whose =
                    format!("which is inside {name} at the same tap, {tap}; declare the two as one NAT");
                apart("inside", &self.inside, &nat.inside, &other.inside, whose)?;
            }
        }
        Ok(())
    }
}

fn filled<'a>(key: &str, list: &'a List) -> Result<&'a [Text], ConfigFault> {
    if list.get_ref().is_empty() {
        Err(ConfigFault::at(list, key, "must not be empty"))
    } else {
        Ok(list.get_ref())
    }
}

fn prefix(key: &str, text: &Text) -> Result<IpNet, ConfigFault> {
    parse_prefix(text.get_ref()).map_err(|message| ConfigFault::at(text, key, message))
}

fn prefixes(key: &str, list: &[Text]) -> Result<Vec<IpNet>, ConfigFault> {
    list.iter().map(|text| prefix(key, text)).collect()
}
