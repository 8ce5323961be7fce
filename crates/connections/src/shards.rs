//! Which shard a look-up concerns, and whether that is paused.

use crosstap_config::{Config, Identity};
use crosstap_packet::FlowKey;
use crosstap_report::RecordFilter;
use crosstap_slice::Sharding;

pub struct ShardFinder(Sharding);

impl ShardFinder {
    /// Needs the administrator's or the console's credentials, which hold the key of the hash that picks shards.
    pub fn new(config: &Config) -> anyhow::Result<ShardFinder> {
        Ok(ShardFinder(Sharding::new(
            config.credentials(&config.reader(Identity::Admin))?.hash_key(),
            config.shards,
        )))
    }

    /// `None` unless the filter names both endpoints. Any other filter may match in every shard.
    pub fn shard_of(&self, filter: &RecordFilter) -> Option<u16> {
        let &[one, other] = &filter.endpoints[..] else { return None };
        Some(self.0.shard_of(&FlowKey::of(one, other)?.0))
    }
}

/// What a look-up in one `shard`, or in all, must be told while the highest `paused` of `all` are paused.
pub(crate) fn describe_pause(shard: Option<u16>, paused: u16, all: u16) -> Option<String> {
    match shard {
        Some(shard) => (shard >= all - paused)
            .then(|| format!("this connection's shard, {shard}, is paused for overload")),
        None => (paused > 0).then(|| {
            format!("{paused} of {all} shards are paused for overload, so their connections are unknown")
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_up_hears_of_a_pause_unless_its_one_shard_runs() {
        let finder = ShardFinder(Sharding::new([7; 16], 1024));
        let shard_of = |endpoints: &[&str]| {
            let endpoints = endpoints.iter().map(|text| text.parse().unwrap()).collect();
            finder.shard_of(&RecordFilter { endpoints, ..RecordFilter::default() })
        };
        let (client, server) = ("192.0.2.1:50000", "198.51.100.7:443");
        let shard = shard_of(&[client, server]).unwrap();
        assert_eq!([shard_of(&[server, client]), shard_of(&[server])], [Some(shard), None]);
        let is_told = |shard, paused| describe_pause(shard, paused, 1024).is_some();
        assert!(is_told(Some(shard), 1024 - shard) && !is_told(Some(shard), 1023 - shard));
        assert!(is_told(None, 1) && !is_told(None, 0));
    }
}
