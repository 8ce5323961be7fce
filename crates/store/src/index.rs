//! A file's index from addresses to the shards that have them.
//!
//! | part | content (bytes) |
//! |---|---|
//! | directory | for each bucket: where its entries begin in the index, their length, and their checksum (4 each) |
//! | entries | a shard, and the fingerprint of a name in it (2 each) |

use std::net::IpAddr;
use std::ops::Range;

use bytes::{Buf, BufMut};
use crosstap_packet::FlowKey;
use crosstap_slice::{Slice, for_each_key};

const ROW_BYTES: usize = 3 * 4;
/// A full tap's batch has 1,024 buckets, each of about a disk block. The ends of so many lists stay in the cache.
const SLICE_BYTES_PER_BUCKET: usize = 64 << 10;
const MOST_BUCKETS: usize = 1 << 16;

/// The hash of an IPv4 address, or of an IPv6 address's /64.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Name(u32);

impl Name {
    /// The longest prefix that it tells apart in IPv6.
    pub const V6_PREFIX: u8 = 64;

    pub fn of(address: IpAddr) -> Name {
        match address {
            IpAddr::V4(address) => Name::v4(&address.octets()),
            IpAddr::V6(address) => Name::v6(&address.octets()),
        }
    }

    #[inline(always)]
    fn v4(bytes: &[u8]) -> Name {
        Name::hash(u32::from_be_bytes(*bytes.first_chunk().expect("it is an address")).into())
    }

    #[inline(always)]
    fn v6(bytes: &[u8]) -> Name {
        Name::hash(u64::from_be_bytes(*bytes.first_chunk().expect("it is an address")))
    }

    /// It is part of the format. Names that collide only cost a search time.
    #[inline(always)]
    fn hash(number: u64) -> Name {
        Name(((number ^ number >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32)
    }

    #[inline(always)]
    fn bucket(self, buckets: usize) -> usize {
        ((self.0 >> 16) as usize * buckets) >> 16
    }

    #[inline(always)]
    fn entry(self, shard: u16) -> [u8; 4] {
        (self.0 << 16 | u32::from(shard)).to_le_bytes()
    }
}

/// Returns the number of buckets, and the index.
pub fn build(slices: &[Slice]) -> (usize, Vec<u8>) {
    let slice_bytes: usize = slices.iter().map(|slice| slice.bytes.len()).sum();
    let count = (slice_bytes / SLICE_BYTES_PER_BUCKET).next_power_of_two().min(MOST_BUCKETS);
    let mut buckets = vec![Vec::<[u8; 4]>::new(); count];
    for slice in slices {
        let mut add = |name: Name| {
            let (bucket, entry) = (&mut buckets[name.bucket(count)], name.entry(slice.shard));
            if bucket.last() != Some(&entry) {
                bucket.push(entry);
            }
        };
        for_each_key(&slice.bytes, |key| match key {
            FlowKey::V4(key) => [Name::v4(&key), Name::v4(&key[6..])].into_iter().for_each(&mut add),
            FlowKey::V6(key) => [Name::v6(&key), Name::v6(&key[18..])].into_iter().for_each(&mut add),
        });
    }
    let mut start = count * ROW_BYTES;
    let mut index = Vec::with_capacity(start + buckets.iter().map(|bucket| 4 * bucket.len()).sum::<usize>());
    for entries in buckets.iter().map(|bucket| bucket.as_flattened()) {
        index.put_u32_le(start as u32);
        index.put_u32_le(entries.len() as u32);
        index.put_u32_le(checksum(start as u32, entries));
        start += entries.len();
    }
    buckets.iter().for_each(|bucket| index.put_slice(bucket.as_flattened()));
    (count, index)
}

/// A row of zeros must not pass for an empty bucket.
fn checksum(start: u32, entries: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&start.to_le_bytes());
    hasher.update(entries);
    hasher.finalize()
}

/// `read` gives a part of the index.
pub fn look_up(name: Name, buckets: usize, read: impl Fn(Range<u64>) -> Option<Vec<u8>>) -> Option<Vec<u16>> {
    let row_start = (buckets > 0).then(|| (name.bucket(buckets) * ROW_BYTES) as u64)?;
    let row = read(row_start..row_start + ROW_BYTES as u64)?;
    let mut row = &row[..];
    let [start, length, sum] = [(); 3].map(|()| row.get_u32_le());
    let entries = read(start.into()..u64::from(start) + u64::from(length))?;
    let shard_of = |entry: &[u8; 4]| {
        Some(u16::from_le_bytes([entry[0], entry[1]])).filter(|&shard| name.entry(shard) == *entry)
    };
    (checksum(start, &entries) == sum).then(|| entries.as_chunks().0.iter().filter_map(shard_of).collect())
}
