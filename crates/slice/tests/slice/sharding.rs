use crosstap_packet::{FlowKey, Parser};
use crosstap_slice::Sharding;
use crosstap_traffic::{Block, Traffic};

fn counting<const N: usize>() -> [u8; N] {
    std::array::from_fn(|at| at as u8)
}

/// Worked out with a separate implementation of SipHash. If this fails, old and new taps disagree.
#[test]
fn shards_are_the_same_in_every_release() {
    let shards = |key| [7, 1024, 65_535].map(|shards| Sharding::new(counting(), shards).shard_of(&key));
    assert_eq!(shards(FlowKey::V4(counting())), [3, 482, 30883]);
    assert_eq!(shards(FlowKey::V6(counting())), [1, 179, 11508]);
}

#[test]
fn keys_on_a_few_addresses_or_chosen_to_collide_spread_evenly() {
    for preset in ["nat,pps=600k", "collide,pps=200k"] {
        let traffic = Traffic::new(&format!("{preset},taps=1,duration=1s").parse().unwrap());
        let (mut tap, mut block, mut parser) = (traffic.tap(0), Block::default(), Parser::default());
        let mut keys = std::collections::HashSet::new();
        while tap.fill(&mut block) {
            keys.extend(block.frames().map(|frame| parser.parse(&frame).unwrap().key));
        }
        let (sharding, mut counts) = (Sharding::new(counting(), 8), [0; 8]);
        keys.iter().for_each(|key| counts[usize::from(sharding.shard_of(key))] += 1);
        assert!(counts.iter().all(|count| count * 8 * 10 < keys.len() * 11), "{preset}: {counts:?}");
    }
}
