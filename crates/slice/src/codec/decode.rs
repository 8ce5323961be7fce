//! Checks and reads slices.

use std::ops::Range;

use crosstap_packet::{FlowKey, Segment};
use fearless_simd::{Level, dispatch};

use super::VERSION;
use super::bytes::{read_varint, window};
use super::directory::{RunSize, V6Keys};
use super::item::{MIN_ITEM_BYTES, Reader, Step, end_of_run};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SliceError {
    #[error("the slice has format version {0}, and this release takes only version {VERSION}")]
    Version(u8),
    #[error("the slice's runs do not add up to what it holds")]
    Malformed,
}

/// Checks that each run's items take exactly the bytes that the directory gives them, and counts them. After that,
/// [`runs`] yields so many, each run in time order and inside the step.
pub fn check(bytes: &[u8]) -> Result<u32, SliceError> {
    let (mut runs, mut packets) = (open(bytes, 0..1)?, 0);
    while let Some(run) = runs.next() {
        if end_of_run(bytes, run.place.at as usize, run.packets) != runs.at as usize {
            return Err(SliceError::Malformed);
        }
        packets += run.packets;
    }
    if runs.left != [0; 2] || runs.directory_at != bytes.len() || runs.bytes_left != 0 {
        return Err(SliceError::Malformed);
    }
    Ok(packets)
}

/// The runs of a slice, IPv4 first. `step` is the grid step that the slice was cut from. Bytes that fail [`check`]
/// may give fewer runs or none.
#[inline]
pub fn runs(bytes: &[u8], step: Range<u64>) -> Runs<'_> {
    open(bytes, step).unwrap_or_default()
}

#[inline]
fn open(bytes: &[u8], step: Range<u64>) -> Result<Runs<'_>, SliceError> {
    match *bytes.first().ok_or(SliceError::Malformed)? {
        VERSION => {}
        other => return Err(SliceError::Version(other)),
    }
    let mut at = 1;
    let [v4_runs, v6_runs, bytes_left] = [(); 3].map(|()| read_varint(bytes, &mut at));
    let directory_at = at as u64 + u64::from(bytes_left);
    if directory_at > bytes.len() as u64 || u32::try_from(bytes.len()).is_err() {
        return Err(SliceError::Malformed);
    }
    Ok(Runs {
        source: Source { bytes, step: step.into() },
        left: [v4_runs, v6_runs],
        directory_at: directory_at as usize,
        v6_keys: V6Keys::default(),
        at: at as u32,
        bytes_left,
    })
}

#[derive(Clone, Default)]
pub struct Runs<'a> {
    source: Source<'a>,
    /// How many runs are left, of IPv4 and of IPv6.
    left: [u32; 2],
    directory_at: usize,
    v6_keys: V6Keys,
    /// Where the next run begins, and what no run has claimed yet.
    at: u32,
    bytes_left: u32,
}

impl<'a> Runs<'a> {
    #[inline(always)]
    pub fn source(&self) -> Source<'a> {
        self.source
    }

    /// No more runs of IPv4 than this are left.
    #[inline(always)]
    pub fn v4_left(&self) -> usize {
        self.left[0].min(self.bytes_left) as usize
    }

    #[inline(always)]
    pub fn v6_left(&self) -> usize {
        self.left[1].min(self.bytes_left) as usize
    }

    /// The next run, if it is of IPv4.
    #[inline(always)]
    pub fn next_v4(&mut self) -> Option<([u8; 12], RunPlace)> {
        self.next_of(0, |_, bytes, at| {
            *at += 12;
            *window(bytes, *at - 12, &mut None)
        })
    }

    /// The next run, if it is of IPv6.
    #[inline(always)]
    pub fn next_v6(&mut self) -> Option<([u8; 36], RunPlace)> {
        if self.left[0] == 0 { self.next_of(1, V6Keys::read) } else { None }
    }

    #[inline(always)]
    fn next_of<K>(
        &mut self,
        family: usize,
        read_key: impl FnOnce(&mut V6Keys, &[u8], &mut usize) -> K,
    ) -> Option<(K, RunPlace)> {
        let left = self.left[family].checked_sub(1)?;
        let mut at = self.directory_at;
        let RunSize { items, bytes } = RunSize::read(self.source.bytes, &mut at);
        let key = read_key(&mut self.v6_keys, self.source.bytes, &mut at);
        if at > self.source.bytes.len() || bytes > self.bytes_left || items > bytes / MIN_ITEM_BYTES {
            return None;
        }
        let place = RunPlace { at: self.at, items };
        (self.left[family], self.directory_at) = (left, at);
        self.bytes_left -= bytes;
        self.at += bytes;
        Some((key, place))
    }
}

impl<'a> Iterator for Runs<'a> {
    type Item = Run<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Run<'a>> {
        let (key, place) = match self.next_v4() {
            Some((key, place)) => (FlowKey::V4(key), place),
            None => self.next_v6().map(|(key, place)| (FlowKey::V6(key), place))?,
        };
        Some(Run { key, packets: place.items, place, source: self.source })
    }
}

/// A slice and its step.
#[derive(Clone, Copy, Default)]
pub struct Source<'a> {
    bytes: &'a [u8],
    step: Step,
}

/// Where a run is in its slice. With the key, it is all that a list of many runs needs for each.
#[derive(Clone, Copy, Default)]
pub struct RunPlace {
    at: u32,
    items: u32,
}

impl RunPlace {
    /// At least one.
    #[inline(always)]
    pub fn items(&self) -> u32 {
        self.items
    }
}

impl<'a> Source<'a> {
    #[inline(always)]
    pub fn segments(&self, place: &RunPlace) -> Segments<'a> {
        let mut segments = Segments::default();
        segments.restart(self, place);
        segments
    }

    /// Where a run's items begin, for a reader that fetches them ahead.
    #[inline(always)]
    pub fn start(&self, place: &RunPlace) -> *const u8 {
        self.bytes.as_ptr().wrapping_add(place.at as usize)
    }
}

/// One key's items in a slice, both directions, in the tap's order.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub key: FlowKey,
    /// At least one.
    pub packets: u32,
    place: RunPlace,
    source: Source<'a>,
}

impl<'a> Run<'a> {
    #[inline]
    pub fn segments(&self) -> Segments<'a> {
        self.source.segments(&self.place)
    }
}

#[derive(Clone, Default)]
pub struct Segments<'a>(Reader<'a>);

impl<'a> Segments<'a> {
    /// Turns to another run. That is faster than making a new one.
    #[inline(always)]
    pub fn restart(&mut self, source: &Source<'a>, place: &RunPlace) {
        self.0.restart(source.bytes, source.step, place.at, place.items);
    }

    /// Decodes into `out` until either ends, and returns how many. It is much faster than `next`.
    pub fn fill(&mut self, out: &mut [Segment]) -> usize {
        self.fill_stamping(out, |_, _| {})
    }

    /// As [`fill`](Self::fill), and tells `stamp` each item's place in `out` and its time within the step.
    #[inline(always)]
    pub fn fill_stamping(&mut self, out: &mut [Segment], stamp: impl FnMut(usize, u32)) -> usize {
        let count = out.len().min(self.0.items_left());
        dispatch!(Level::new(), simd => self.0.read(simd, &mut out[..count], stamp));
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

    #[inline(always)]
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.0.items_left(), Some(self.0.items_left()))
    }
}

impl ExactSizeIterator for Segments<'_> {}
