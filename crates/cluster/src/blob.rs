//! The bytes of a piece, on their way to or from a disk.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::state::Piece;
use crosstap_protocol::ids::{NodeId, PieceId};

#[derive(Clone, Debug)]
pub struct Blob {
    pub id: PieceId,
    pub checksum: u32,
    pub bytes: Bytes,
}

impl Blob {
    pub fn new(id: PieceId, bytes: Bytes) -> Blob {
        Blob { id, checksum: crc32fast::hash(&bytes), bytes }
    }

    /// How the cluster state names these bytes once `holders` have them.
    pub fn piece(&self, holders: SmallVec<[NodeId; 2]>) -> Piece {
        Piece { id: self.id, len: self.bytes.len() as u64, checksum: self.checksum, holders }
    }

    pub fn is(&self, piece: &Piece) -> bool {
        (self.id, self.bytes.len() as u64, self.checksum) == (piece.id, piece.len, piece.checksum)
    }
}
