//! Pack files: several objects in one, in the same format on disk and between nodes. On disk their names end
//! in `.bundle`.
//!
//! A pack file is a fixed header (magic, format, and the index's length and CRC-32, little-endian), the index
//! in postcard encoding, and then the objects' bytes in the index's order. On disk, padding follows.

use anyhow::{Context, ensure};
use bytes::{Buf, BufMut, Bytes};
use crosstap_cluster::object::Object;
use crosstap_protocol::ids::{ObjectId, ObjectKey};
use crosstap_protocol::messages;
use serde::{Deserialize, Serialize};

const MAGIC: &[u8; 8] = b"XTAPBNDL";
const FORMAT: u32 = 1;
pub const HEADER_BYTES: usize = 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PackEntry {
    pub id: ObjectId,
    pub len: u64,
    pub checksum: u32,
}

impl PackEntry {
    pub fn of(object: &Object) -> PackEntry {
        PackEntry { id: object.id, len: object.bytes.len() as u64, checksum: object.checksum }
    }

    pub fn key(&self) -> ObjectKey {
        ObjectKey { id: self.id, checksum: self.checksum }
    }
}

pub struct PackHeader {
    format: u32,
    pub index_bytes: usize,
    index_checksum: u32,
}

impl PackHeader {
    pub fn parse(mut bytes: &[u8]) -> anyhow::Result<PackHeader> {
        ensure!(bytes.len() >= HEADER_BYTES && bytes.starts_with(MAGIC), "not a pack file");
        bytes.advance(MAGIC.len());
        Ok(PackHeader {
            format: bytes.get_u32_le(),
            index_bytes: bytes.get_u32_le() as usize,
            index_checksum: bytes.get_u32_le(),
        })
    }

    /// Whether `index` is what this header was written for, which shows that the header is intact too.
    pub fn matches(&self, index: &[u8]) -> bool {
        index_checksum(self.format, index) == self.index_checksum
    }

    pub fn entries(&self, index: &[u8]) -> anyhow::Result<Vec<PackEntry>> {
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
    let index = messages::encode(&objects.iter().map(PackEntry::of).collect::<Vec<_>>());
    let mut head = MAGIC.to_vec();
    head.put_u32_le(FORMAT);
    head.put_u32_le(index.len() as u32);
    head.put_u32_le(index_checksum(FORMAT, &index));
    head.put(index);
    std::iter::once(head.into()).chain(objects.iter().map(|object| object.bytes.clone())).collect()
}

/// A whole pack file with intact objects, in parts that may be cut anywhere.
pub struct Pack {
    pub parts: Vec<Bytes>,
    /// Of the header and the index.
    pub head_bytes: usize,
    pub entries: Vec<PackEntry>,
}

impl Pack {
    pub fn of(objects: &[Object]) -> Pack {
        let parts = encode(objects);
        Pack { head_bytes: parts[0].len(), parts, entries: objects.iter().map(PackEntry::of).collect() }
    }

    /// Checks every object against its checksum, so that a node never vouches for damaged bytes. None is copied.
    pub fn check(parts: Vec<Bytes>) -> anyhow::Result<Pack> {
        let chain = |rest, part: &Bytes| -> Box<dyn Buf> { Box::new(part.clone().chain(rest)) };
        let mut bytes = parts.iter().rfold(Box::new(Bytes::new()) as _, chain);
        let mut take = |len: usize| {
            (len <= bytes.remaining()).then(|| bytes.copy_to_bytes(len)).context("it is cut short")
        };
        let header = PackHeader::parse(&take(HEADER_BYTES)?)?;
        let entries = header.entries(&take(header.index_bytes)?)?;
        for entry in &entries {
            ensure!(entry.len <= bytes.remaining() as u64, "it is cut short");
            let (mut object, mut hasher) = ((&mut bytes).take(entry.len as usize), crc32fast::Hasher::new());
            while object.has_remaining() {
                hasher.update(object.chunk());
                object.advance(object.chunk().len());
            }
            ensure!(hasher.finalize() == entry.checksum, "an object is damaged");
        }
        Ok(Pack { parts, head_bytes: HEADER_BYTES + header.index_bytes, entries })
    }
}

/// The checked objects, which share the file's memory.
pub fn decode(mut file: Bytes) -> anyhow::Result<Vec<Object>> {
    let Pack { head_bytes, entries, .. } = Pack::check(vec![file.clone()])?;
    file.advance(head_bytes);
    let object =
        |PackEntry { id, len, checksum }| Object { id, checksum, bytes: file.split_to(len as usize) };
    Ok(entries.into_iter().map(object).collect())
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::ids::{CommitId, Content, NodeId};

    use super::*;

    fn objects() -> [Object; 3] {
        let commit = CommitId { node: NodeId(0), epoch: 0, sequence: 0 };
        [(1, 9), (2, 0), (3, 9)].map(|(index, len)| {
            Object::new(ObjectId { commit, content: Content::File(index) }, vec![index as u8; len].into())
        })
    }

    #[test]
    fn a_file_decodes_to_its_objects() {
        let parts = |object: Object| (object.id, object.checksum, object.bytes);
        let decoded = decode(encode(&objects()).concat().into()).unwrap();
        assert!(decoded.into_iter().map(parts).eq(objects().map(parts)));
    }

    #[test]
    fn a_file_passes_wherever_it_is_cut_in_two_unless_a_byte_is_wrong_or_missing() {
        let whole = Pack::of(&objects());
        let file = Bytes::from(whole.parts.concat());
        for cut in 0..=file.len() {
            let check = |file: Bytes| Pack::check(vec![file.slice(..cut), file.slice(cut..)]);
            let pack = check(file.clone()).unwrap();
            assert_eq!((pack.head_bytes, pack.entries.len()), (whole.head_bytes, 3));
            assert_eq!(pack.parts.concat(), file);
            for at in 0..file.len() {
                let mut damaged = file.to_vec();
                damaged[at] ^= 1;
                assert!(check(damaged.into()).is_err(), "{cut} {at}");
            }
            assert_eq!(Pack::check(vec![file.slice(..cut)]).is_ok(), cut == file.len());
        }
    }
}
