//! Capture files and pipes.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, Micros};

use crate::overlap::FileOverlap;
use crate::records::{PacketRecord, Records};
use crate::sorter::{FrameSeam, Sorting};
use crate::timeline::{Repair, SortLimits, StampTimeline};
use crate::{Burst, CaptureError, CaptureFault, Listener};

/// The file name that means standard input.
pub const STDIN: &str = "-";

/// A capture in any format, plain or compressed. Its frames come out with times that never decrease,
/// and any repair of those times depends on the stream's bytes alone.
pub struct CaptureFile {
    name: String,
    records: Records,
    timeline: StampTimeline,
    overlap: FileOverlap,
    input_ended: bool,
    /// Why the input ended, kept until the frames before it are out.
    fault: Option<CaptureFault>,
    /// Another file follows, so the frames that are held wait for it.
    continues: bool,
    /// What lies before the next record.
    seam: FrameSeam,
    after_gap: bool,
    interfaces: Interfaces,
    /// By interface number, as far as is known: whether its frames are given out.
    wanted: Vec<bool>,
    last_held: FrameOrigin,
}

/// Which interface captured a frame, and its timestamp before any repair.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameOrigin {
    /// Counts the [`Notice::Interface`](crate::Notice::Interface)s from zero.
    pub interface: u32,
    pub stamp: Option<CaptureTime>,
}

impl FrameOrigin {
    #[inline(always)]
    fn of(record: &PacketRecord) -> FrameOrigin {
        FrameOrigin { interface: record.interface, stamp: record.time }
    }
}

/// Whose frames to read, by the labels in [`Contents`](crate::Contents).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Interfaces {
    #[default]
    All,
    Only(String),
    AllBut(Vec<String>),
}

impl Interfaces {
    pub fn contains(&self, label: &str) -> bool {
        match self {
            Interfaces::All => true,
            Interfaces::Only(only) => only == label,
            Interfaces::AllBut(others) => others.iter().all(|other| other != label),
        }
    }
}

impl CaptureFile {
    /// Opens a file, or a named pipe or [`STDIN`], which are read as [`CaptureFile::from_reader`] reads.
    pub fn open(path: &Path) -> Result<CaptureFile, CaptureError> {
        if path == STDIN {
            return CaptureFile::from_reader("standard input", Box::new(std::io::stdin()));
        }
        let name = path.display().to_string();
        match File::open(path).and_then(|file| Ok((file.metadata()?.is_file(), file))) {
            Ok((true, file)) => CaptureFile::new(name, Box::new(file), SortLimits::FILE),
            Ok((false, pipe)) => CaptureFile::from_reader(name, Box::new(pipe)),
            Err(error) => Err(CaptureError { name, fault: error.into() }),
        }
    }

    /// Reads a pipe, waiting here for its first bytes. Each frame is given out as soon as it has
    /// arrived, so frames out of order are restamped where a file's would be sorted.
    pub fn from_reader(
        name: impl Into<String>,
        reader: Box<dyn Read + Send>,
    ) -> Result<CaptureFile, CaptureError> {
        CaptureFile::new(name.into(), reader, SortLimits::PIPE)
    }

    /// Reads any stream as a file, so a frame may wait a second of capture time for later ones.
    pub fn sorting(
        name: impl Into<String>,
        reader: Box<dyn Read + Send>,
        interfaces: Interfaces,
    ) -> Result<CaptureFile, CaptureError> {
        Ok(CaptureFile { interfaces, ..CaptureFile::new(name.into(), reader, SortLimits::FILE)? })
    }

    /// Says what disorder to be ready for. Call it before the file's first frame.
    pub fn expect(&mut self, sorting: Sorting) {
        self.timeline.sorting = sorting;
    }

    fn new(
        name: String,
        reader: Box<dyn Read + Send>,
        patience: SortLimits,
    ) -> Result<CaptureFile, CaptureError> {
        match Records::new(reader) {
            Ok(records) => Ok(CaptureFile {
                name,
                records,
                timeline: StampTimeline::new(patience),
                overlap: FileOverlap::default(),
                input_ended: false,
                fault: None,
                continues: false,
                seam: FrameSeam::NextFile,
                after_gap: false,
                interfaces: Interfaces::All,
                wanted: Vec::new(),
                last_held: FrameOrigin::default(),
            }),
            Err(fault) => Err(CaptureError { name, fault }),
        }
    }

    /// Whether its first frames, which are held to be sorted, have all been in order.
    pub fn starts_calmly(&self) -> bool {
        self.timeline.starts_calmly
    }

    /// Saves holding the first frames. That changes nothing if this reading or an earlier one finds that it
    /// [starts calmly](Self::starts_calmly).
    /// Call it before the first frame, and not if another file follows.
    pub fn trust_start(&mut self) {
        self.timeline.trusts_start = self.interfaces == Interfaces::All;
    }

    /// Says whether another file follows, and when its first frame is stamped. If one does, the frames
    /// that wait to be sorted stay behind at this file's end, for [`CaptureFile::go_on_with`].
    pub fn expect_file(&mut self, first: Option<CaptureTime>) {
        self.continues = first.is_some();
        self.timeline.hold_from(first);
        self.overlap.expect_file(first);
    }

    /// Calls `listener` as soon as an interface or drops are read of, though no frame may follow for long.
    pub fn listen(&mut self, listener: Listener) {
        self.records.listen(listener);
    }

    /// Whether its format can report drops after their time has passed. Ask before the first frame.
    pub fn may_have_statistics(&self) -> bool {
        self.records.starts_with_pcapng()
    }

    pub fn expects_file(&self) -> bool {
        self.continues
    }

    /// Goes on with an unread file once this one has ended, on the same clock. Frames that both hold are given
    /// out once.
    pub fn go_on_with(&mut self, next: CaptureFile, after_gap: bool) {
        (self.name, self.records, self.seam) = (next.name, next.records, FrameSeam::NextFile);
        (self.input_ended, self.wanted) = (false, Vec::new());
        self.timeline.sorting = next.timeline.sorting;
        self.after_gap |= after_gap;
        self.overlap.change_file();
    }

    /// The next frame. A truncated or damaged stream gives all its whole frames, one error, then `None`.
    #[inline(always)]
    pub fn next_frame(&mut self) -> Result<Option<Frame<'_>>, CaptureError> {
        Ok(self.next_with_repair()?.map(|(frame, _)| frame))
    }

    /// [`CaptureFile::next_frame`] together with [`CaptureFile::repair`].
    #[inline(always)]
    pub fn next_with_repair(&mut self) -> Result<Option<(Frame<'_>, Repair)>, CaptureError> {
        Ok(self.next_with_origin()?.map(|(frame, repair, _)| (frame, repair)))
    }

    /// Also gives the origin of the frame that was read last. On a pipe that is this frame, unless its timestamp was
    /// so wrong that it waited for the next.
    #[inline(always)]
    pub fn next_with_origin(&mut self) -> Result<Option<(Frame<'_>, Repair, FrameOrigin)>, CaptureError> {
        if !matches!(self.interfaces, Interfaces::All) {
            self.skip_unwanted();
        }
        if let Some(record) = self.records.buffered()
            && self.seam == FrameSeam::None
            && let Some(time) = self.timeline.pass(record.time)
        {
            let PacketRecord { link_type, wire_len, .. } = record;
            let frame = Frame { time, link_type, wire_len, data: self.records.take(&record) };
            return Ok(Some((frame, self.timeline.repair(), FrameOrigin::of(&record))));
        }
        // The frame is built here, in line, so that on both paths it stays in registers.
        Ok(if self.release()? {
            Some((self.timeline.released(), self.timeline.repair(), self.last_held))
        } else {
            None
        })
    }

    /// The next frames, if they can be had faster than one by one. It may hold none even so.
    #[inline(always)]
    pub fn burst(&mut self) -> Option<Burst<'_>> {
        let is_plain = self.seam == FrameSeam::None && matches!(self.interfaces, Interfaces::All);
        let passage = self.timeline.passage().filter(|_| is_plain)?;
        Some(Burst::new(self.records.all_buffered(), passage))
    }

    /// The time of the frame last given out.
    pub fn last(&self) -> CaptureTime {
        self.timeline.given()
    }

    /// What was done about the timestamp of the frame just returned.
    #[inline]
    pub fn repair(&self) -> Repair {
        self.timeline.repair()
    }

    /// Whether the capture has gone back over time that it had covered, as two do that are joined end to end.
    pub fn has_restarted(&self) -> bool {
        self.timeline.has_restarted
    }

    /// The timestamp that reading has reached, before any shift.
    pub fn reached(&self) -> CaptureTime {
        self.timeline.reached()
    }

    /// The longest time between two frames so far, gaps aside. If traffic is steady, only since it has been.
    pub fn usual_silence(&self) -> Micros {
        self.timeline.usual_silence()
    }

    fn is_wanted(&mut self, interface: u32) -> bool {
        for number in self.wanted.len() as u32..=interface {
            self.wanted.push(self.interfaces.contains(&self.records.interfaces().label(number)));
        }
        self.wanted[interface as usize]
    }

    #[inline(never)]
    fn skip_unwanted(&mut self) {
        while let Some(record) = self.records.buffered()
            && !self.is_wanted(record.interface)
        {
            self.records.take(&record);
        }
    }

    /// Reads on until the timeline releases a frame. Returns false at the end.
    #[cold]
    fn release(&mut self) -> Result<bool, CaptureError> {
        while !self.timeline.release(self.input_ended && !self.continues) {
            if self.input_ended {
                let name = self.name.clone();
                return self.fault.take().map_or(Ok(false), |fault| Err(CaptureError { name, fault }));
            }
            self.hold_next();
        }
        Ok(true)
    }

    fn hold_next(&mut self) {
        let headers = self.records.headers();
        let found = self.records.seek();
        if self.records.headers() > headers {
            self.seam = self.seam.max(FrameSeam::Header);
        }
        // A file's statistics are known from its first reading, and a pipe's go to the listener.
        self.records.drain_drops().for_each(drop);
        match found {
            Ok(Some(record)) if self.is_wanted(record.interface) => {
                self.last_held = FrameOrigin::of(&record);
                let bytes = self.records.take(&record);
                if !self.overlap.repeats(&record, bytes) {
                    let after_gap = std::mem::take(&mut self.after_gap) || record.dropped > 0;
                    self.timeline.hold(&record, bytes, std::mem::take(&mut self.seam), after_gap);
                }
            }
            Ok(Some(record)) => _ = self.records.take(&record),
            Ok(None) => self.input_ended = true,
            Err(fault) => (self.input_ended, self.after_gap, self.fault) = (true, true, Some(fault)),
        }
    }
}
