//! What a capture says about itself: its interfaces, the time that they were watched, and the frames that they dropped.

use std::io::Read;
use std::ops::Range;

use crosstap_packet::{DepthFinder, Parser, TcpDepths};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::bookmarks::Bookmarks;
use crate::order::{OrderFinder, StampOrder};
use crate::records::{PacketRecord, Records, Stated, When};
use crate::timeline::JUMP;
use crate::{CaptureFault, Interfaces};

/// Statistics that reach this far beyond the frames that they are about are on another clock, or in another unit.
const ABSURD: Micros = JUMP.times(86_400);

#[derive(Clone, Debug, Default)]
pub struct Contents {
    /// Each described interface's label, and the order of its frames.
    pub interfaces: Vec<(String, StampOrder)>,
    /// How deep in tunnels each of those interfaces has its TCP.
    pub depths: Vec<TcpDepths>,
    /// Of all frames together.
    pub order: StampOrder,
    pub dropped: Vec<Dropped>,
    /// By interface: when its capture began and ended, if its statistics say so and can be believed.
    stated: Vec<[Option<CaptureTime>; 2]>,
    /// No fault ended it.
    pub ends_cleanly: bool,
    /// Its compression is damaged, so that any of its frames may be wrong.
    pub is_corrupt: bool,
    bookmarks: Bookmarks,
}

/// Frames that were dropped at some time within a span of timestamps, as statistics report, or a frame of one of
/// several interfaces.
#[derive(Clone, Debug)]
pub struct Dropped {
    pub interface: String,
    pub frames: u64,
    /// When the frames were dropped. It starts at zero if that began with the file, and ends at `MAX` if it lasted to its end.
    pub span: Range<CaptureTime>,
    /// A frame has reported them, so they may lie anywhere since its interface's last.
    pub is_before_frame: bool,
}

const WHOLE_FILE: Range<CaptureTime> = CaptureTime::ZERO..CaptureTime::MAX;

/// One interface's frames so far.
#[derive(Clone, Default)]
struct SeenFrames {
    order: OrderFinder,
    depth: DepthFinder,
    last: CaptureTime,
    /// The first timestamp since the interface's last statistics.
    since: Option<CaptureTime>,
    /// The first timestamp of all, once statistics have followed it.
    first: Option<CaptureTime>,
    /// Later frames are shifted, so no timestamp tells where a frame will lie.
    has_stepped_back: bool,
    /// The place in [`Contents::dropped`] of the last drops that a frame reported.
    last_drops: Option<usize>,
    long_fractions: u64,
}

impl SeenFrames {
    /// Takes the `first` record, and the buffered ones after it until one is of another interface.
    #[inline(never)]
    fn add_own(&mut self, first: &PacketRecord, records: &mut Records, parser: &mut Parser) {
        self.add(first, records.take(first), parser);
        let mut buffered = records.all_buffered();
        while let Some(record) = buffered.front()
            && record.interface == first.interface
        {
            self.add(&record, buffered.take(&record), parser);
        }
    }

    #[inline(always)]
    fn add(&mut self, record: &PacketRecord, data: &[u8], parser: &mut Parser) {
        self.depth.add(parser, record.frame(data));
        self.order.add(record.frame(data));
        self.long_fractions += u64::from(record.has_long_fraction);
        if let Some(time) = record.time {
            self.has_stepped_back |= time + JUMP < self.last;
            self.since.get_or_insert(time);
            self.last = time;
        }
    }

    /// Notes the drops that its next `record` reports. Those within a second of the last join them.
    fn add_drops(&mut self, record: &PacketRecord, interface: String, all: &mut Vec<Dropped>) {
        let span = match record.time {
            Some(time) if !self.has_stepped_back && time + JUMP >= self.last => {
                self.last.min(time)..self.last.max(time) + MICROSECOND
            }
            _ => WHOLE_FILE,
        };
        let frames = record.dropped.into();
        match self.last_drops.map(|at| &mut all[at]) {
            Some(last) if span.start <= last.span.end.saturating_add(JUMP) => {
                last.frames = last.frames.saturating_add(frames);
                last.span = last.span.start.min(span.start)..last.span.end.max(span.end);
            }
            _ => {
                self.last_drops = Some(all.len());
                all.push(Dropped { interface, frames, span, is_before_frame: true });
            }
        }
    }

    /// The times that statistics give are believed only if they enclose the frames since the statistics before.
    fn span_of_statistics(
        &mut self,
        from: Option<CaptureTime>,
        to: Option<CaptureTime>,
    ) -> Range<CaptureTime> {
        self.first = self.first.or(self.since);
        match self.since.take().zip(to) {
            Some((first, to)) if self.is_enclosed(first, from, to) => {
                from.unwrap_or(CaptureTime::ZERO).min(first)..to.max(self.last) + MICROSECOND
            }
            _ => WHOLE_FILE,
        }
    }

    /// Whether its frames from `first` on lie between two times that statistics give.
    fn is_enclosed(&self, first: CaptureTime, from: Option<CaptureTime>, to: CaptureTime) -> bool {
        let is_after = |later: CaptureTime, time: CaptureTime| (later + JUMP).wrapping_since(time) < ABSURD;
        !self.has_stepped_back && from.is_none_or(|from| is_after(first, from)) && is_after(to, self.last)
    }

    /// The start and end that statistics give. They are not this file's if it holds fewer frames than were captured, as
    /// the last file of a rotation does.
    fn believe(&self, Stated { start, end, frames }: Stated) -> [Option<CaptureTime>; 2] {
        let first = self.first.or(self.since);
        let fits = |end| first.is_none_or(|first| self.is_enclosed(first, start, end));
        if frames <= self.order.order.frames && end.is_some_and(fits) { [start, end] } else { [None; 2] }
    }
}

/// Takes the `first` record and the buffered ones after it, each for its own interface and for `all`.
#[inline(never)]
fn add_mixed(
    seen: &mut [SeenFrames],
    all: &mut OrderFinder,
    first: &PacketRecord,
    records: &mut Records,
    parser: &mut Parser,
) {
    let data = records.take(first);
    seen[first.interface as usize].add(first, data, parser);
    all.add(first.frame(data));
    let mut buffered = records.all_buffered();
    while let Some(record) = buffered.front() {
        let data = buffered.take(&record);
        seen[record.interface as usize].add(&record, data, parser);
        all.add(record.frame(data));
    }
}

impl Contents {
    /// Reads all of a capture. A fault after the header only ends the search.
    pub fn read(reader: Box<dyn Read + Send>) -> Result<Contents, CaptureFault> {
        let (mut records, mut contents) = (Records::new(reader)?, Contents::default());
        let (mut seen, mut parser) = (Vec::<SeenFrames>::new(), Parser::to_depth(0));
        // The order of all frames is that of the first interface's, until another has one.
        let (mut first_interface, mut all) = (None, None::<OrderFinder>);
        loop {
            let found = records.seek();
            seen.resize(records.interfaces().count(), SeenFrames::default());
            for drops in Vec::from_iter(records.drain_drops()) {
                let When::Between { from, to } = drops.when else { continue };
                let span = seen[drops.interface as usize].span_of_statistics(from, to);
                if drops.frames > 0 {
                    let interface = records.interfaces().label(drops.interface);
                    contents.dropped.push(Dropped {
                        interface,
                        frames: drops.frames,
                        span,
                        is_before_frame: false,
                    });
                }
            }
            let Ok(Some(record)) = found else {
                contents.ends_cleanly = found.is_ok();
                contents.is_corrupt =
                    matches!(found, Err(CaptureFault::Damaged { .. })) && records.ends_corrupt();
                break;
            };
            // With one interface, the reading itself comes upon the gap in time.
            if record.dropped > 0 && seen.len() > 1 {
                let interface = records.interfaces().label(record.interface);
                seen[record.interface as usize].add_drops(&record, interface, &mut contents.dropped);
            }
            contents.bookmarks.offer(
                record.time.unwrap_or(CaptureTime::ZERO),
                records.offset(),
                records.blocks(),
            );
            let first = *first_interface.get_or_insert(record.interface);
            if record.interface == first && all.is_none() {
                seen[first as usize].add_own(&record, &mut records, &mut parser);
            } else {
                let all = all.get_or_insert_with(|| seen[first as usize].order.clone());
                add_mixed(&mut seen, all, &record, &mut records, &mut parser);
            }
        }
        let all = all.as_ref().or(first_interface.map(|first| &seen[first as usize].order));
        contents.order = all.map_or_else(StampOrder::default, |all| all.order);
        let long_fractions: u64 = seen.iter().map(|seen| seen.long_fractions).sum();
        contents.stated = (0..)
            .zip(&seen)
            .map(|(number, seen)| seen.believe(records.interfaces().stated(number)))
            .collect();
        contents.depths = seen.iter().map(|seen| seen.depth.depths.clone()).collect();
        let labels = (0..).map(|number| records.interfaces().label(number));
        contents.interfaces =
            seen.into_iter().zip(labels).map(|(seen, label)| (label, seen.order.order)).collect();
        if 2 * long_fractions > contents.order.frames { Err(CaptureFault::WrongUnit) } else { Ok(contents) }
    }

    /// Bytes of the decompressed stream that can be left out without changing any frame from `time` on, or its time.
    /// There are none if any time needs a repair, since that depends on the frames before it.
    pub fn bytes_before(&self, time: CaptureTime) -> Option<Range<u64>> {
        self.bookmarks.bytes_before(time).filter(|_| self.order.is_perfect())
    }

    /// The numbers of those of `interfaces` that have frames.
    pub fn in_use(&self, interfaces: &Interfaces) -> Vec<usize> {
        let is_used =
            |&at: &usize| self.interfaces[at].1.frames > 0 && interfaces.contains(&self.interfaces[at].0);
        (0..self.interfaces.len()).filter(is_used).collect()
    }

    /// When the capture of all of `interfaces` had begun, if the file says so.
    pub fn stated_start(&self, interfaces: &Interfaces) -> Option<CaptureTime> {
        self.stated(interfaces, 0)?.into_iter().max()
    }

    /// Until when the capture of all of `interfaces` went on, if the file says so.
    pub fn stated_end(&self, interfaces: &Interfaces) -> Option<CaptureTime> {
        self.stated(interfaces, 1)?.into_iter().min()
    }

    fn stated(&self, interfaces: &Interfaces, edge: usize) -> Option<Vec<CaptureTime>> {
        let own =
            self.interfaces.iter().zip(&self.stated).filter(|((label, _), _)| interfaces.contains(label));
        own.map(|(_, stated)| stated[edge]).collect()
    }

    /// The order of some interfaces' frames.
    pub fn order_of(&self, interfaces: &Interfaces) -> StampOrder {
        match self.in_use(interfaces)[..] {
            [] => StampOrder::default(),
            [only] => self.interfaces[only].1,
            _ => self.order,
        }
    }
}
