//! One capture file or pipe, and what its start shows.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use crosstap_capture::{
    CaptureError, CaptureFault, CaptureFile, Compression, Contents, Interfaces, Repair, Sorting,
};
use crosstap_packet::{Frame, TcpSearch};
use crosstap_timing::{CaptureTime, SECOND};
use rayon::prelude::*;

use crate::arguments::List;
use crate::pipe::{self, Pipe, is_pipe};
use crate::temp_copy::TempCopy;

/// How many frames of every file are looked at beforehand.
pub const HEAD_FRAMES: u64 = 2048;
/// A tap with about this many bytes is looked at whole.
pub const SMALL_BYTES: u64 = 6 << 20;
/// How many times smaller headers get.
const USUAL_COMPRESSION: u64 = 5;
const RECORD_HEADER_BYTES: u64 = 16;

pub struct InputFile {
    pub path: PathBuf,
    /// All that it gave, if it is a pipe.
    copy: Option<Arc<TempCopy>>,
    pub size_bytes: u64,
    pub compression: Option<Compression>,
    pub contents: Contents,
    pub head: FirstFrames,
    /// The empty files that were left out of its folder. One may be a lost part of its rotation.
    pub empty_neighbours: Arc<[PathBuf]>,
    last: OnceLock<CaptureTime>,
    parts: OnceLock<Arc<TempCopy>>,
}

/// What the first [`HEAD_FRAMES`] show.
#[derive(Default)]
pub struct FirstFrames {
    /// `None` if there is no frame.
    pub first: Option<CaptureTime>,
    /// The highest timestamp, without what a step back adds to later ones.
    pub reached: CaptureTime,
    /// See [`CaptureFile::has_restarted`].
    pub restarts: bool,
    /// See [`CaptureFile::starts_calmly`].
    pub starts_calmly: bool,
    /// Its timestamps stand still or count whole seconds, so they can time no round trip.
    pub lacks_clock: bool,
    /// A search for TCP has ended here, and has nothing to say.
    pub is_readable: bool,
    /// What a frame takes of the file on average.
    frame_bytes: u64,
}

/// Looks at every file. Those in a folder that are no captures are left out.
pub fn survey(
    lists: Vec<List<PathBuf>>,
    stop: &Arc<AtomicBool>,
) -> anyhow::Result<Vec<List<Arc<InputFile>>>> {
    let copies = copy_pipes(lists.iter().flat_map(|list| &list.files), stop)?;
    let surveyed = lists.into_par_iter().map(|List { name, folder, files }| {
        let files = files.into_par_iter().map(|path| InputFile::new(copies.get(&path).cloned(), path));
        List { name, folder, files: files.collect() }
    });
    let lists: Vec<List<_>> = surveyed.collect();
    Ok(lists.into_iter().map(without_foreign).collect::<Result<_, _>>()?)
}

/// All are copied at once, since one program may write several.
fn copy_pipes<'a>(
    paths: impl Iterator<Item = &'a PathBuf>,
    stop: &Arc<AtomicBool>,
) -> anyhow::Result<BTreeMap<PathBuf, Arc<TempCopy>>> {
    let mut pipes = BTreeSet::new();
    for path in paths {
        let is_pipe = is_pipe(path).with_context(|| path.display().to_string())?;
        ensure!(!is_pipe || pipes.insert(path), "{} is given twice", path.display());
    }
    // One that fails ends the others, which may be endless.
    let copy =
        |path| Pipe::open(path, stop.clone()).copy().inspect_err(|_| stop.store(true, Ordering::SeqCst));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(pipes.into_iter().map(|path| (path, scope.spawn(|| copy(path)))));
        let copies =
            threads.into_iter().map(|(path, thread)| (path, thread.join().expect("a copy panicked")));
        copies.map(|(path, copy)| Ok((path.clone(), Arc::new(copy?)))).collect()
    })
}

fn without_foreign(
    list: List<Result<InputFile, CaptureError>>,
) -> Result<List<Arc<InputFile>>, CaptureError> {
    let (mut files, mut empty) = (Vec::new(), Vec::new());
    for file in list.files {
        match file {
            Err(error @ CaptureError { fault: CaptureFault::Foreign, .. }) if list.folder.is_some() => {
                tracing::warn!("{error}, and is left out");
            }
            Ok(file) if file.size_bytes == 0 && list.folder.is_some() => {
                tracing::warn!("{} is empty, and is left out", file.name());
                empty.push(file.path);
            }
            file => files.push(file?),
        }
    }
    let empty = Arc::from(empty);
    let files = files
        .into_iter()
        .map(|file| Arc::new(InputFile { empty_neighbours: Arc::clone(&empty), ..file }))
        .collect();
    Ok(List { name: list.name, folder: list.folder, files })
}

impl InputFile {
    pub fn of_pipe(path: &Path, pipe: Pipe) -> anyhow::Result<InputFile> {
        Ok(InputFile::new(Some(Arc::new(pipe.copy()?)), path.into())?)
    }

    fn new(copy: Option<Arc<TempCopy>>, path: PathBuf) -> Result<InputFile, CaptureError> {
        let (contents, head, empty_neighbours, last, parts) = Default::default();
        let mut input = InputFile {
            path,
            copy,
            size_bytes: 0,
            compression: None,
            contents,
            head,
            empty_neighbours,
            last,
            parts,
        };
        match input.look() {
            // A file that is merely cut short must not stop the others from being read: it is reported in its turn.
            Ok(()) | Err(CaptureFault::Empty | CaptureFault::Truncated { .. }) => Ok(input),
            Err(fault) => Err(CaptureError { name: input.name(), fault }),
        }
    }

    fn look(&mut self) -> Result<(), CaptureFault> {
        self.size_bytes = match &self.copy {
            Some(copy) => copy.bytes(),
            None => self.path.metadata()?.len(),
        };
        let mut start = Vec::new();
        self.bytes()?.take(8).read_to_end(&mut start)?;
        self.compression = Compression::of(&start);
        // Statistics may stand anywhere.
        self.contents = Contents::read(self.bytes()?)?;
        if !self.look_at_head(true).is_some_and(|capture| capture.starts_calmly()) {
            self.look_at_head(false);
        }
        Ok(())
    }

    /// It is faster if it `trusts` that the first frames are in order.
    fn look_at_head(&mut self, trusts: bool) -> Option<CaptureFile> {
        self.head.starts_calmly = trusts;
        let (mut head, mut frames, mut repeats, mut is_coarse) = (FirstFrames::default(), 0, 0, true);
        let (mut search, mut bytes, mut last) = (TcpSearch::default(), 0, CaptureTime::ZERO);
        let capture = self.look_at_stamps(&Interfaces::All, |frame, stamp| {
            search.add(*frame);
            bytes += frame.data.len() as u64 + RECORD_HEADER_BYTES;
            repeats += u64::from(head.first.is_some() && frame.time == last);
            is_coarse &= frame.time.floor(SECOND) == frame.time;
            head.first.get_or_insert(frame.time);
            (head.reached, last, frames) = (head.reached.max(stamp), frame.time, frames + 1);
            frames < HEAD_FRAMES
        });
        head.restarts = capture.as_ref().is_some_and(CaptureFile::has_restarted);
        head.starts_calmly = capture.as_ref().is_some_and(CaptureFile::starts_calmly);
        head.lacks_clock = 2 * repeats > frames && (is_coarse || head.first == Some(last));
        head.is_readable = search.is_done() && search.warning().is_none();
        head.frame_bytes = bytes / frames.max(1);
        self.head = head;
        capture
    }

    pub fn name(&self) -> String {
        pipe::name_of(&self.path)
    }

    /// A guess at its size without compression.
    pub fn plain_bytes(&self) -> u64 {
        self.size_bytes * if self.compression.is_some() { USUAL_COMPRESSION } else { 1 }
    }

    pub fn likely_frames(&self) -> u64 {
        self.plain_bytes().checked_div(self.head.frame_bytes).unwrap_or(0)
    }

    /// Whether it is cut or damaged before its first frame ends, so that only its name tells where it belongs.
    pub fn is_lost(&self) -> bool {
        self.head.first.is_none() && !self.contents.ends_cleanly
    }

    pub fn is_pipe(&self) -> bool {
        self.copy.is_some()
    }

    /// Its bytes from the start. A file that grows gives the same each time, so the first reading finds all its drops.
    pub fn bytes(&self) -> std::io::Result<Box<dyn Read + Send>> {
        match self.copy.as_ref().and_then(|copy| copy.open(0)) {
            Some(copy) => Ok(copy),
            None => Ok(Box::new(File::open(&self.path)?.take(self.size_bytes))),
        }
    }

    /// Copies it, so that an interface's frames can be read without the others'.
    pub fn take_apart(&self) -> std::io::Result<()> {
        _ = self.parts.set(Arc::new(TempCopy::of(self.bytes()?)?));
        Ok(())
    }

    /// The copy of the only one of `interfaces` that has frames.
    fn part(&self, interfaces: &Interfaces) -> Option<Box<dyn Read + Send>> {
        self.parts.get()?.open(*self.contents.in_use(interfaces).as_array::<1>()?.first()?)
    }

    pub fn sorting(&self, interfaces: &Interfaces) -> Sorting {
        Sorting::of(self.contents.order_of(interfaces).late_bytes)
    }

    /// Opens it for a look before the real reading.
    pub fn open_preview(&self, interfaces: &Interfaces) -> Option<CaptureFile> {
        self.open_preview_from(CaptureTime::ZERO, interfaces)
    }

    /// Its bytes without most of the records from before `from`, if it is a file that can be entered in the middle.
    fn bytes_from(&self, from: CaptureTime) -> Option<Box<dyn Read + Send>> {
        let can_seek = self.compression.is_none() && !self.is_pipe();
        let skipped = self.contents.bytes_before(from).filter(|_| can_seek)?;
        let mut rest = File::open(&self.path).ok()?;
        rest.seek(SeekFrom::Start(skipped.end)).ok()?;
        Some(Box::new(self.bytes().ok()?.take(skipped.start).chain(rest.take(self.size_bytes - skipped.end))))
    }

    /// Opens it for a look that needs no frame from before `from`. It may still give some.
    pub fn open_preview_from(&self, from: CaptureTime, interfaces: &Interfaces) -> Option<CaptureFile> {
        let reader = self.part(interfaces).or_else(|| self.bytes_from(from)).or_else(|| self.bytes().ok())?;
        let mut capture = CaptureFile::sorting("", reader, interfaces.clone()).ok()?;
        capture.expect(self.sorting(interfaces));
        if self.head.starts_calmly {
            capture.trust_start();
        }
        Some(capture)
    }

    /// Shows `each` its frames until it returns false. Faults are left for the real reading.
    pub fn look_at_frames(
        &self,
        interfaces: &Interfaces,
        mut each: impl FnMut(&Frame) -> bool,
    ) -> Option<CaptureFile> {
        self.look_at_stamps(
            interfaces,
            #[inline(always)]
            |frame, _| each(frame),
        )
    }

    /// Also shows each frame's time by the capture's own clock, which may step back.
    fn look_at_stamps(
        &self,
        interfaces: &Interfaces,
        mut each: impl FnMut(&Frame, CaptureTime) -> bool,
    ) -> Option<CaptureFile> {
        let mut capture = self.open_preview(interfaces)?;
        while let Ok(Some((frame, Repair { shift, .. }))) = capture.next_with_repair()
            && each(&frame, frame.time.saturating_sub(shift))
            && capture.burst().is_none_or(|mut burst| {
                burst.all(
                    #[inline(always)]
                    |frame| each(&frame, frame.time.saturating_sub(shift)),
                )
            })
        {}
        Some(capture)
    }

    /// The highest timestamp that is believed, unless that is after `limit`.
    pub fn end_by(&self, limit: CaptureTime) -> Option<CaptureTime> {
        if self.last.get().is_none() && self.head.reached <= limit {
            let mut last = CaptureTime::ZERO;
            self.look_at_stamps(&Interfaces::All, |_, stamp| {
                last = last.max(stamp);
                last <= limit
            });
            if last <= limit {
                _ = self.last.set(last);
            }
        }
        self.last.get().copied().filter(|&last| last <= limit)
    }

    /// Opens it for the real reading.
    pub fn open(&self, interfaces: &Interfaces) -> Result<CaptureFile, CaptureError> {
        let reader = self.part(interfaces).map_or_else(|| self.bytes(), Ok);
        let reader = reader.map_err(|error| CaptureError { name: self.name(), fault: error.into() })?;
        CaptureFile::sorting(self.name(), reader, interfaces.clone())
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::SignedMicros;

    use super::*;
    use crate::grouping;

    #[test]
    fn a_look_at_a_later_time_has_all_its_frames_and_few_earlier_ones() {
        const FRAMES: u32 = 20_000;
        let pcap = vec![0xa1b2_c3d4, 0x0004_0002, 0, 0, 96, 1];
        let interface = [1, 20, 1, 0, 20];
        let pcapng = [&[0x0a0d_0d0a, 28, 0x1a2b_3c4d, 1, u32::MAX, u32::MAX, 28], &interface[..]].concat();
        let record = |at: u32, micros: u32| [1_700_000_000, micros, 4, 4, at];
        let block = |at: u32, interface: u32| [6, 36, interface, 400_000, at / 3, 4, 4, at, 36];
        let blocks = |frames: std::ops::Range<u32>, interface| {
            Vec::from_iter(frames.flat_map(|at| block(at, interface)))
        };
        let in_order = (0..FRAMES).flat_map(|at| record(at, at / 3)).collect();
        let swapped = (0..FRAMES).flat_map(|at| record(at, at ^ 1)).collect();
        for (parts, can_skip) in [
            (vec![pcap.clone(), in_order], true),
            (vec![pcap, swapped], false),
            (vec![pcapng.clone(), blocks(0..FRAMES, 0)], true),
            (vec![pcapng, blocks(0..9, 0), interface.into(), blocks(9..FRAMES, 1)], false),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, Vec::from_iter(parts.concat().into_iter().flat_map(u32::to_le_bytes)))
                .unwrap();
            let input = InputFile::new(None, file.path().into()).unwrap();
            let frames_from = |from| {
                let mut capture = input.open_preview_from(from, &Interfaces::All).unwrap();
                let next = || capture.next_frame().unwrap().map(|frame| (frame.time, frame.data.to_vec()));
                Vec::from_iter(std::iter::from_fn(next))
            };
            let all = frames_from(CaptureTime::ZERO);
            let (from, _) = all[FRAMES as usize * 3 / 4];
            let later = frames_from(from);
            assert_eq!(all.len(), FRAMES as usize);
            assert!(all.ends_with(&later) && later[0].0 < from);
            assert_eq!(later.len() < all.len() / 2, can_skip);
        }
    }

    #[test]
    fn the_taps_of_many_interfaces_do_not_each_read_the_file() {
        let section = [0x0a0d_0d0a, 28, 0x1a2b_3c4d, 1, u32::MAX, u32::MAX, 28];
        let packets =
            (0..40).flat_map(|interface| [6, 36, interface, 400_000, interface, 4, 4, interface, 36]);
        let words = section.into_iter().chain([1, 20, 1, 0, 20].repeat(40)).chain(packets);
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, Vec::from_iter(words.flat_map(u32::to_le_bytes))).unwrap();
        let files = vec![Arc::new(InputFile::new(None, file.path().into()).unwrap())];
        let taps =
            grouping::group(vec![List { name: None, folder: Some("m".into()), files }], SignedMicros::ZERO)
                .unwrap();
        drop(file);
        assert_eq!(taps.len(), 40);
        for tap in taps {
            let mut capture = tap.files[0].open(&tap.interfaces).unwrap();
            assert_eq!(tap.name, format!("m-{}", capture.next_frame().unwrap().unwrap().data[0]));
            assert!(capture.next_frame().unwrap().is_none());
        }
    }
}
