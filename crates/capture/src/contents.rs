//! What a capture says about itself: its interfaces, and the frames that they dropped.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use crate::Fault;
use crate::records::{Records, When};

/// How much of each end of a file is searched for its statistics.
const END_BYTES: u64 = 64 << 10;

#[derive(Clone, Debug, Default)]
pub struct Contents {
    /// Each described interface's label, and how many frames were found from it.
    pub interfaces: Vec<(String, u64)>,
    pub dropped: Vec<Dropped>,
    /// Nothing readable was left unread.
    pub is_whole: bool,
    /// No other format has statistics.
    pub is_pcapng: bool,
}

/// Frames that interface statistics report dropped, at some time within a span of timestamps.
#[derive(Clone, Debug)]
pub struct Dropped {
    pub interface: String,
    pub frames: u64,
    pub span_us: Range<u64>,
}

impl Contents {
    /// Looks at up to `max_frames`. A fault after the header only ends the search.
    pub fn read(reader: Box<dyn Read + Send>, max_frames: u64) -> Result<Contents, Fault> {
        let (mut records, mut contents) = (Records::new(reader)?, Contents::default());
        let mut counts = Vec::new();
        while records.frames() < max_frames {
            let found = records.seek();
            counts.resize(records.interfaces().count(), 0);
            for drops in Vec::from_iter(records.drain_drops()) {
                if let When::Between { from_us, to_us } = drops.when {
                    contents.dropped.push(Dropped {
                        interface: records.interfaces().label(drops.interface),
                        frames: drops.frames,
                        span_us: from_us.unwrap_or(0)..to_us.map_or(u64::MAX, |to_us| to_us + 1),
                    });
                }
            }
            let Ok(Some(record)) = found else {
                contents.is_whole = true;
                break;
            };
            counts[record.interface as usize] += 1;
            records.take(&record);
            let frames_left = max_frames - records.frames();
            let mut buffered = records.all_buffered();
            buffered.limit(frames_left);
            while let Some(record) = buffered.front() {
                counts[record.interface as usize] += 1;
                buffered.take(&record);
            }
        }
        contents.is_pcapng = records.is_pcapng();
        let labels = (0..).map(|number| records.interfaces().label(number));
        contents.interfaces = counts.into_iter().zip(labels).map(|(count, label)| (label, count)).collect();
        Ok(contents)
    }

    /// Whether `file` is plain pcapng and ends with statistics that report drops. Only its ends are read.
    pub fn ends_with_drops(file: &File) -> io::Result<bool> {
        let len = file.metadata()?.len();
        let [mut start, mut end] = [(); 2].map(|()| vec![0; len.min(END_BYTES) as usize]);
        file.read_exact_at(&mut start, 0)?;
        file.read_exact_at(&mut end, len.saturating_sub(END_BYTES))?;
        Ok(without_packets(&start, &end)
            .and_then(|blocks| Contents::read(Box::new(Cursor::new(blocks)), 1).ok())
            .is_some_and(|contents| !contents.dropped.is_empty()))
    }
}

/// The pcapng blocks before the first packet and after the last. A block has its length at both ends.
fn without_packets(start: &[u8], end: &[u8]) -> Option<Vec<u8>> {
    const PACKET_BLOCKS: [usize; 3] = [2, 3, 6];
    let read = match start.get(..12)? {
        [0x0a, 0x0d, 0x0d, 0x0a, .., 0x4d, 0x3c, 0x2b, 0x1a] => u32::from_le_bytes,
        [0x0a, 0x0d, 0x0d, 0x0a, .., 0x1a, 0x2b, 0x3c, 0x4d] => u32::from_be_bytes,
        _ => return None,
    };
    let word = |bytes: &[u8], at: usize| Some(read(*bytes.get(at..)?.first_chunk()?) as usize);
    let other_len = |bytes: &[u8], at: usize| {
        let (kind, len) = (word(bytes, at)?, word(bytes, at + 4)?);
        (!PACKET_BLOCKS.contains(&kind) && len >= 12 && at + len <= bytes.len()).then_some(len)
    };
    let first_packet = std::iter::successors(Some(0), |&at| Some(at + other_len(start, at)?)).last()?;
    let previous = |&at: &usize| {
        let len = word(end, at.checked_sub(4)?)?;
        at.checked_sub(len).filter(|&previous| other_len(end, previous) == Some(len))
    };
    let after_packets = std::iter::successors(Some(end.len()), previous).last()?;
    Some([&start[..first_packet], &end[after_packets..]].concat())
}
