//! Capture files and pipes.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use crosstap_packet::Frame;

use crate::records::{Record, Records};
use crate::timeline::{Patience, Timeline};
use crate::{CaptureError, Fault};

/// The file name that means standard input.
pub const STDIN: &str = "-";

/// A pcap or pcapng stream, plain or gzipped. Its frames come out with times that never decrease,
/// and any repair of those times depends on the stream's bytes alone.
pub struct CaptureFile {
    name: String,
    records: Records,
    timeline: Timeline,
    input_ended: bool,
    /// Why the input ended, kept until the frames before it are out.
    fault: Option<Fault>,
}

impl CaptureFile {
    /// Opens a file, or a named pipe or [`STDIN`], which are read as [`CaptureFile::from_reader`] reads.
    pub fn open(path: &Path) -> Result<CaptureFile, CaptureError> {
        if path == STDIN {
            return CaptureFile::from_reader("standard input", Box::new(std::io::stdin()));
        }
        let name = path.display().to_string();
        match File::open(path).and_then(|file| Ok((file.metadata()?.is_file(), file))) {
            Ok((true, file)) => CaptureFile::new(name, Box::new(file), Patience::FILE),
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
        CaptureFile::new(name.into(), reader, Patience::PIPE)
    }

    fn new(
        name: String,
        reader: Box<dyn Read + Send>,
        patience: Patience,
    ) -> Result<CaptureFile, CaptureError> {
        match Records::new(reader) {
            Ok(records) => Ok(CaptureFile {
                name,
                records,
                timeline: Timeline::new(patience),
                input_ended: false,
                fault: None,
            }),
            Err(fault) => Err(CaptureError { name, fault }),
        }
    }

    /// The next frame. A truncated or damaged stream gives all its whole frames, one error, then `None`.
    #[inline(always)]
    pub fn next_frame(&mut self) -> Result<Option<Frame<'_>>, CaptureError> {
        Ok(self.next_flagged()?.map(|(frame, _)| frame))
    }

    /// [`CaptureFile::next_frame`] together with [`CaptureFile::restamped`].
    #[inline(always)]
    pub fn next_flagged(&mut self) -> Result<Option<(Frame<'_>, bool)>, CaptureError> {
        if let Some(record) = self.records.buffered()
            && let Some(time_us) = self.timeline.pass(record.time_us)
        {
            let Record { link_type, wire_len, .. } = record;
            return Ok(Some((
                Frame { time_us, link_type, wire_len, data: self.records.take(&record) },
                false,
            )));
        }
        // The frame is built here, in line, so that on both paths it stays in registers.
        Ok(if self.release()? { Some((self.timeline.released(), self.timeline.restamped())) } else { None })
    }

    /// Whether the frame just returned has a stand-in time, from which no RTT may be taken.
    #[inline]
    pub fn restamped(&self) -> bool {
        self.timeline.restamped()
    }

    /// How much is being added to the capture's timestamps, because its clock stepped back.
    pub fn time_shift_us(&self) -> u64 {
        self.timeline.shift_us()
    }

    /// Reads on until the timeline releases a frame. Returns false at the end.
    #[cold]
    fn release(&mut self) -> Result<bool, CaptureError> {
        while !self.timeline.release(self.input_ended) {
            if self.input_ended {
                let name = self.name.clone();
                return self.fault.take().map_or(Ok(false), |fault| Err(CaptureError { name, fault }));
            }
            match self.records.seek() {
                Ok(Some(record)) => {
                    let data = self.records.take(&record);
                    self.timeline.hold(record.time_us, record.link_type, record.wire_len, data);
                }
                end => (self.input_ended, self.fault) = (true, end.err()),
            }
        }
        Ok(true)
    }
}
