//! Notes of how much a target has confirmed of a file that has no receipt yet.

use crosstap_host::sealed::seal;
use siphasher::sip::SipHasher;

use super::ShipperCursor;
use crate::SinkError;

const PARTS: &str = "parts";

impl ShipperCursor {
    /// How many batches of the `file` were confirmed, if it was cut into those in the same way, which the number `cut` names.
    pub async fn confirmed_batches(&self, file: &str, cut: u64) -> Result<u64, SinkError> {
        let note = self.sound_lines(&self.part_path(file)).await?.unwrap_or_default();
        Ok(note.strip_prefix(&format!("{file} {cut:x} ")).and_then(|count| count.parse().ok()).unwrap_or(0))
    }

    pub async fn note_batches(&self, file: &str, cut: u64, count: u64) -> Result<(), SinkError> {
        self.sink.put(&self.part_path(file), seal(format!("{file} {cut:x} {count}").as_bytes()).into()).await
    }

    /// For a file that has its receipt now.
    pub async fn forget_batches(&self, file: &str) -> Result<(), SinkError> {
        self.sink.delete(&self.part_path(file)).await
    }

    pub(super) async fn forget_parts(&self) -> Result<(), SinkError> {
        self.delete_under(&self.path(PARTS)).await
    }

    fn part_path(&self, file: &str) -> String {
        self.path(&format!("{PARTS}/{:016x}", SipHasher::new().hash(file.as_bytes())))
    }
}
