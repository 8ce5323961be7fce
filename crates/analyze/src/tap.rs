//! A tap's source, and the packets that have been read from it but not yet analysed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::{Frame, Marks, Packet, prefetch};
use crosstap_slice::{Intake, ParseCounters};

use crate::block::{Block, BlockRange};

/// The most packets in one block.
const BLOCK_PACKETS: usize = 4096;

type Source = Box<dyn FnMut(&mut Inlet) -> bool + Send>;

/// One capture point.
pub struct Tap {
    pub(crate) name: String,
    /// What the source holds while it is open.
    pub(crate) buffer_bytes: usize,
    /// What the source takes off its timestamps.
    pub(crate) clock_correction_us: i64,
    source: Option<Source>,
    pub(crate) inlet: Inlet,
}

impl Tap {
    /// Each call of `source` gives the inlet some more frames, in time order, and returns false when
    /// there are no more. To keep memory bounded, it should stop soon after [`Inlet::is_full`].
    pub fn new(name: impl Into<String>, source: impl FnMut(&mut Inlet) -> bool + Send + 'static) -> Tap {
        Tap {
            name: name.into(),
            buffer_bytes: 0,
            clock_correction_us: 0,
            source: Some(Box::new(source)),
            inlet: Inlet::new(),
        }
    }

    /// The time of the newest packet, before which no other will come. `None` once the source has ended.
    pub(crate) fn watermark_us(&self) -> Option<u64> {
        self.source.as_ref().map(|_| self.inlet.time_us)
    }

    /// Reads about `packets` more packets. With `prepares`, it also sorts them by shard, which is cheapest
    /// now that they are in the cache. Without, other threads can share that work.
    pub(crate) fn read(&mut self, packets: usize, prepares: bool) {
        self.inlet.wanted = packets;
        self.inlet.prepares = prepares;
        while let Some(source) = &mut self.source
            && !self.inlet.is_full()
        {
            if !source(&mut self.inlet) {
                self.close();
            }
        }
        self.inlet.seal();
    }

    /// Gives up the rest of the source, which becomes a gap.
    pub(crate) fn abandon(&mut self) {
        if self.source.is_some() {
            self.inlet.lost_since_us.get_or_insert(self.inlet.time_us);
            self.close();
        }
    }

    pub(crate) fn warn_of_early_end(&self, end_us: u64) {
        let early_us = end_us.saturating_sub(self.inlet.until_us);
        if early_us > 0
            && self.inlet.until_us > 0
            && self.inlet.missing_from_us.is_some_and(|from_us| from_us < end_us)
        {
            let (name, early_s) = (&self.name, early_us as f64 / 1e6);
            tracing::warn!(
                "tap {name} ends {early_s:.3} s early; records that it could have touched are partial"
            );
        }
    }

    fn close(&mut self) {
        self.source = None;
        if let Some(from_us) = self.inlet.lost_since_us.take() {
            self.inlet.gaps.push(from_us..u64::MAX);
        }
    }
}

/// Where a source puts what it reads.
pub struct Inlet {
    intake: Intake,
    wanted: usize,
    prepares: bool,
    filling: Vec<Packet>,
    queue: VecDeque<BlockRange>,
    time_us: u64,
    lost_since_us: Option<u64>,
    /// One past the newest packet's time; zero if there was none.
    pub(crate) until_us: u64,
    /// If other taps go on past this time, this one has a gap from here on.
    pub(crate) missing_from_us: Option<u64>,
    pub(crate) gaps: Vec<Range<u64>>,
    pub(crate) faults: Vec<anyhow::Error>,
}

impl Inlet {
    fn new() -> Inlet {
        Inlet {
            intake: Intake::default(),
            wanted: 0,
            prepares: true,
            filling: Vec::new(),
            queue: VecDeque::new(),
            time_us: 0,
            lost_since_us: None,
            until_us: 0,
            missing_from_us: None,
            gaps: Vec::new(),
            faults: Vec::new(),
        }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.wanted == 0
    }

    /// `restamped` says that the frame's time is a stand-in.
    #[inline(always)]
    pub fn frame(&mut self, frame: &Frame, restamped: bool) {
        self.push(Packet::default());
        if self.intake.admit(frame, restamped, self.filling.last_mut().expect("just pushed")) {
            self.accept();
        } else {
            self.filling.pop();
        }
    }

    /// Adds a packet that was parsed elsewhere.
    pub fn packet(&mut self, packet: Packet) {
        self.intake.counters.packets += 1;
        self.intake.counters.restamped += u64::from(packet.segment.marks.any(Marks::RESTAMPED));
        self.push(packet);
        self.accept();
    }

    /// Reports that something could not be read. The time from the last packet to the next is a gap.
    pub fn fault(&mut self, fault: anyhow::Error) {
        self.faults.push(fault);
        self.lost_since_us.get_or_insert(self.time_us);
    }

    pub(crate) fn counters(&self) -> &ParseCounters {
        &self.intake.counters
    }

    pub(crate) fn queued(&self) -> usize {
        self.queue.iter().map(BlockRange::len).sum()
    }

    /// Removes the packets that are stamped before `end_us`.
    pub(crate) fn take_before(&mut self, end_us: u64) -> Vec<BlockRange> {
        let mut taken = Vec::new();
        while let Some(range) = self.queue.front_mut() {
            taken.extend(range.split_before(end_us));
            if range.len() > 0 {
                break;
            }
            self.queue.pop_front();
        }
        taken
    }

    #[inline(always)]
    fn push(&mut self, packet: Packet) {
        if self.filling.len() == self.filling.capacity() {
            self.seal();
            self.filling.reserve_exact(if self.is_full() {
                BLOCK_PACKETS
            } else {
                self.wanted.min(BLOCK_PACKETS)
            });
        }
        prefetch(self.filling.as_ptr().wrapping_add(self.filling.len() + 8));
        self.filling.push(packet);
    }

    /// Takes in the packet that was pushed last.
    #[inline(always)]
    fn accept(&mut self) {
        let segment = &mut self.filling.last_mut().expect("just pushed").segment;
        if !(self.time_us..u64::MAX).contains(&segment.time_us) {
            self.intake.counters.restamped += u64::from(!segment.marks.any(Marks::RESTAMPED));
            (segment.time_us, segment.marks) = (self.time_us, segment.marks | Marks::RESTAMPED);
        }
        self.time_us = segment.time_us;
        self.until_us = self.time_us + 1;
        self.wanted = self.wanted.saturating_sub(1);
        if let Some(from_us) = self.lost_since_us {
            self.lost_since_us = None;
            self.gaps.push(from_us..self.until_us);
        }
    }

    fn seal(&mut self) {
        if !self.filling.is_empty() {
            self.filling.shrink_to_fit();
            let block = Block::new(std::mem::take(&mut self.filling));
            if self.prepares {
                block.prepare();
            }
            self.queue.push_back(BlockRange::whole(Arc::new(block)));
        }
    }
}
