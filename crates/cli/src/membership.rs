//! Narrows a listing to a prefix group or an autonomous system. Records name neither, so it goes by the operator's lists.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::Context;
use crosstap_config::Config;
use crosstap_export::{AutonomousSystems, PrefixGroups};
use crosstap_node::AddressLists;

#[derive(clap::Args)]
pub struct MembershipArgs {
    /// Only connections with an endpoint in this prefix group, as its list is now
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    /// Only connections with an endpoint in this autonomous system, as its table is now
    #[arg(long, value_name = "NUMBER", value_parser = AutonomousSystems::parse_number)]
    asn: Option<u32>,
    /// The list for --group [default: the configuration's]
    #[arg(long, value_name = "FILE", requires = "group")]
    prefix_groups: Option<PathBuf>,
    /// The table for --asn [default: the configuration's]
    #[arg(long, value_name = "FILE", requires = "asn")]
    autonomous_systems: Option<PathBuf>,
}

pub struct Membership {
    lists: PrefixGroups,
    group: Option<u16>,
    asn: Option<u32>,
}

impl MembershipArgs {
    /// `None` if nothing is asked for. `config` is called only if a list is needed from it.
    pub fn load(&self, config: impl Fn() -> anyhow::Result<Config>) -> anyhow::Result<Option<Membership>> {
        if self.group.is_none() && self.asn.is_none() {
            return Ok(None);
        }
        let file = |given: &Option<PathBuf>, setting: &str, of: fn(Config) -> Option<PathBuf>| {
            let configured =
                || of(config()?).with_context(|| format!("the configuration has no `{setting}`"));
            (given.clone().map_or_else(configured, Ok))
                .with_context(|| format!("records do not say whose an address is, so give --{setting}"))
        };
        let groups = || file(&self.prefix_groups, "prefix-groups", |config| config.prefix_groups);
        let systems =
            || file(&self.autonomous_systems, "autonomous-systems", |config| config.autonomous_systems);
        let lists = AddressLists::new(
            self.group.is_some().then(groups).transpose()?,
            self.asn.is_some().then(systems).transpose()?,
        )
        .load()?;
        let group = self.group.as_deref().map(|name| index_of(name, lists.names())).transpose()?;
        Ok(Some(Membership { lists, group, asn: self.asn }))
    }
}

fn index_of(name: &str, names: &[String]) -> anyhow::Result<u16> {
    const NAMES_LISTED: usize = 8;
    (0..).zip(names).find_map(|(index, own)| (own == name).then_some(index)).with_context(|| {
        let more = if names.len() > NAMES_LISTED { ", and more" } else { "" };
        let listed = names[..names.len().min(NAMES_LISTED)].join(", ");
        format!("the list has no group {name:?}. Its groups: {listed}{more}")
    })
}

impl Membership {
    /// `legs` has a connection's endpoints on each side of its NAT, or else just once.
    pub fn holds(&self, legs: &[[SocketAddr; 2]]) -> bool {
        let ends = || legs.iter().map(|leg| leg.map(|end| end.ip()));
        let is_in_group = |address: IpAddr| self.lists.group_of(address) == self.group;
        let systems = |ends| self.lists.systems().into_iter().flat_map(move |table| table.of_either(ends));
        (self.group.is_none() || ends().flatten().any(is_in_group))
            && self.asn.is_none_or(|asn| ends().flat_map(systems).any(|own| own == asn))
    }
}
