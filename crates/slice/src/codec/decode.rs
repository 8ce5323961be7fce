//! Checks and reads slices.

use std::ops::Range;

use crosstap_packet::{FlowKey, Segment};

use super::directory::{Directory, Entry};
use super::model::{MIN_SEGMENT_BYTES, Model, Step};
use super::{HEADER_BYTES, VERSION};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SliceError {
    #[error("the slice has format version {0}, and this release reads only version {VERSION}")]
    Version(u8),
    #[error("the slice is malformed")]
    Malformed,
}

/// Checks a slice's directory and returns its number of packets. After that, [`runs`] yields exactly
/// so many segments whatever the other bytes hold, each run in time order and inside the step.
pub fn check(bytes: &[u8]) -> Result<u32, SliceError> {
    let mut runs = open(bytes, 0..1)?;
    let packets = runs.by_ref().map(|run| u64::from(run.packets)).sum::<u64>();
    if runs.entry_at != runs.entries.len() || runs.unclaimed != 0 {
        return Err(SliceError::Malformed);
    }
    packets.try_into().map_err(|_| SliceError::Malformed)
}

/// The runs of a slice, in order of their first packets. `step` is the grid step that the slice was
/// cut from. Bytes that fail [`check`] give fewer runs or none.
#[inline]
pub fn runs(bytes: &[u8], step: Range<u64>) -> Runs<'_> {
    open(bytes, step).unwrap_or_default()
}

#[inline]
fn open(bytes: &[u8], step: Range<u64>) -> Result<Runs<'_>, SliceError> {
    let ([version, offset @ ..], coded) =
        bytes.split_first_chunk::<HEADER_BYTES>().ok_or(SliceError::Malformed)?;
    if *version != VERSION {
        return Err(SliceError::Version(*version));
    }
    let unclaimed =
        (u32::from_le_bytes(*offset) as usize).checked_sub(HEADER_BYTES).ok_or(SliceError::Malformed)?;
    let entries = coded.get(unclaimed..).ok_or(SliceError::Malformed)?;
    Ok(Runs { entries, coded, unclaimed, step: step.into(), ..Runs::default() })
}

#[derive(Clone, Default)]
pub struct Runs<'a> {
    directory: Directory,
    entries: &'a [u8],
    entry_at: usize,
    /// From the next run's segments to the end of the slice.
    coded: &'a [u8],
    /// How many bytes of `coded` precede the directory.
    unclaimed: usize,
    step: Step,
}

impl<'a> Iterator for Runs<'a> {
    type Item = Run<'a>;

    #[inline]
    fn next(&mut self) -> Option<Run<'a>> {
        let mut at = self.entry_at;
        let Entry { packets, bytes, key } = self.directory.read(self.entries, &mut at)?;
        let bytes = bytes as usize;
        if packets == 0 || bytes > self.unclaimed || packets as usize > bytes / MIN_SEGMENT_BYTES {
            return None;
        }
        let run = Run { key, packets, coded: self.coded, step: self.step };
        self.entry_at = at;
        self.coded = &self.coded[bytes..];
        self.unclaimed -= bytes;
        Some(run)
    }
}

/// One key's packets in a slice, both directions, in the tap's order.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub key: FlowKey,
    /// At least one.
    pub packets: u32,
    /// Reaches to the end of the slice, so that the reader may load whole words past the run's end.
    coded: &'a [u8],
    step: Step,
}

impl<'a> Run<'a> {
    /// Starts with the run's coded bytes, for a reader that fetches them ahead.
    #[inline]
    pub fn bytes(&self) -> &'a [u8] {
        self.coded
    }

    #[inline]
    pub fn segments(&self) -> Segments<'a> {
        Segments { model: Model::BLANK, coded: self.coded, at: 0, left: self.packets, step: self.step }
    }
}

#[derive(Clone)]
pub struct Segments<'a> {
    model: Model,
    coded: &'a [u8],
    /// Zero until the run's opening has been read.
    at: usize,
    left: u32,
    step: Step,
}

impl Segments<'_> {
    /// Decodes into `out` until either ends, and returns how many. It is much faster than `next`.
    pub fn fill(&mut self, out: &mut [Segment]) -> usize {
        self.fill_stamping(out, |_, _| {})
    }

    /// As [`fill`](Self::fill), and tells `stamp` each segment's place in `out` and its time within the step.
    #[inline(always)]
    pub fn fill_stamping(&mut self, out: &mut [Segment], stamp: impl FnMut(usize, u32)) -> usize {
        let count = out.len().min(self.left as usize);
        self.left -= count as u32;
        if self.at == 0 {
            self.model.read_opening(self.coded, &mut self.at);
        }
        self.at = self.model.read(self.coded, self.at, self.step, &mut out[..count], stamp);
        count
    }
}

impl Iterator for Segments<'_> {
    type Item = Segment;

    #[inline]
    fn next(&mut self) -> Option<Segment> {
        let mut place = [Segment::default()];
        (self.fill(&mut place) == 1).then_some(place[0])
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left as usize, Some(self.left as usize))
    }
}

impl ExactSizeIterator for Segments<'_> {}
