//! Pack files: several objects in one, in the same format on disk and between nodes. On disk their names end
//! in `.bundle`.
//!
//! A pack file is a fixed header (magic, format, and the index's length and CRC-32, little-endian), the index
//! in postcard encoding, and then the objects' bytes in the index's order. On disk, padding follows.

use anyhow::{Context, ensure};
use bytes::{Buf, BufMut, Bytes};
use crosstap_cluster::object::Object;
use crosstap_protocol::ids::ObjectId;
use crosstap_protocol::messages;
use serde::{Deserialize, Serialize};

const MAGIC: &[u8; 8] = b"XTAPBNDL";
const FORMAT: u32 = 1;
pub const HEADER_BYTES: usize = 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Entry {
    pub id: ObjectId,
    pub len: u64,
    pub checksum: u32,
}

impl Entry {
    pub fn of(object: &Object) -> Entry {
        Entry { id: object.id, len: object.bytes.len() as u64, checksum: object.checksum }
    }
}

pub struct Header {
    format: u32,
    pub index_bytes: usize,
    index_checksum: u32,
}

impl Header {
    pub fn parse(mut bytes: &[u8]) -> anyhow::Result<Header> {
        ensure!(bytes.len() >= HEADER_BYTES && bytes.starts_with(MAGIC), "not a pack file");
        bytes.advance(MAGIC.len());
        Ok(Header {
            format: bytes.get_u32_le(),
            index_bytes: bytes.get_u32_le() as usize,
            index_checksum: bytes.get_u32_le(),
        })
    }

    /// Whether `index` is what this header was written for, which shows that the header is intact too.
    pub fn matches(&self, index: &[u8]) -> bool {
        index_checksum(self.format, index) == self.index_checksum
    }

    pub fn entries(&self, index: &[u8]) -> anyhow::Result<Vec<Entry>> {
        ensure!(self.matches(index), "its index is damaged");
        ensure!(
            self.format == FORMAT,
            "it has format {}, and this release reads format {FORMAT}",
            self.format
        );
        Ok(messages::decode(index)?)
    }
}

fn index_checksum(format: u32, index: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(format);
    hasher.update(index);
    hasher.finalize()
}

/// The header with the index, and then each object.
pub fn encode(objects: &[Object]) -> Vec<Bytes> {
    let index = messages::encode(&objects.iter().map(Entry::of).collect::<Vec<_>>());
    let mut head = MAGIC.to_vec();
    head.put_u32_le(FORMAT);
    head.put_u32_le(index.len() as u32);
    head.put_u32_le(index_checksum(FORMAT, &index));
    head.put(index);
    std::iter::once(head.into()).chain(objects.iter().map(|object| object.bytes.clone())).collect()
}

/// Checks every object against its checksum, so that a node never vouches for damaged bytes.
pub fn decode(mut bytes: Bytes) -> anyhow::Result<Vec<Object>> {
    let header = Header::parse(&bytes)?;
    bytes.advance(HEADER_BYTES);
    let mut take = |len: usize| (len <= bytes.len()).then(|| bytes.split_to(len)).context("it is cut short");
    let entries = header.entries(&take(header.index_bytes)?)?;
    let objects = entries.into_iter().map(|entry| {
        let object = Object::new(entry.id, take(entry.len as usize)?);
        ensure!(object.checksum == entry.checksum, "an object is damaged");
        Ok(object)
    });
    objects.collect()
}
