//! A bounded sample of the start of a tap's traffic, which other taps' samples can be matched with.

use std::sync::Arc;

use crosstap_capture::Interfaces;
use crosstap_clocks::TapSample;
use crosstap_clocks::sieve::Sieve;
use crosstap_packet::Frame;
use crosstap_slice::Cutter;
use crosstap_timing::{CaptureTime, Micros};
use foldhash::HashSet;

use crate::input::InputFile;
use crate::prescan::Prescan;
use crate::tap::CapturedTap;

#[derive(Default)]
pub struct Sample {
    pub traffic: TapSample,
    /// The first frame of any kind.
    pub first: Option<CaptureTime>,
    pub longest_silence: Micros,
    /// There are no more frames to look at, and whether that is because the tap has none.
    pub is_exhausted: bool,
    pub is_whole: bool,
}

impl AsRef<TapSample> for Sample {
    fn as_ref(&self) -> &TapSample {
        &self.traffic
    }
}

impl Sample {
    /// Leaves out the frames that are stamped before `from`.
    pub fn take(
        from: CaptureTime,
        files: &[Arc<InputFile>],
        interfaces: &Interfaces,
        max_frames: u64,
        max_sightings: usize,
    ) -> Sample {
        let (mut attempt, mut sieve) = (<Prescan>::without_feed(), Sieve::new(max_sightings, 0));
        Sample::fill(&mut attempt, &mut sieve, from, files, interfaces, max_frames)
    }

    /// Samples only the other direction of some [series](crosstap_clocks::sieve::series), to the tap's end.
    pub fn opposite_of(series: &HashSet<u32>, tap: &CapturedTap, max_sightings: usize) -> Sample {
        let (mut attempt, mut sieve) = (<Prescan>::without_feed(), Sieve::new(max_sightings, 0));
        sieve.opposite_of = Some(series.clone());
        Sample::fill(&mut attempt, &mut sieve, CaptureTime::ZERO, &tap.files, &tap.interfaces, u64::MAX)
    }

    /// Samples a tap's start, whose frames also go to `attempt`.
    pub fn of_start(
        tap: &CapturedTap,
        max_frames: u64,
        max_sightings: usize,
        attempt: &mut Prescan<impl Cutter>,
    ) -> Sample {
        let CapturedTap { files, interfaces, .. } = tap;
        let own = files.iter().filter(|_| *interfaces == Interfaces::All);
        let mut sieve = Sieve::new(max_sightings, max_frames.min(own.map(|file| file.likely_frames()).sum()));
        let sample = Sample::fill(attempt, &mut sieve, CaptureTime::ZERO, files, interfaces, max_frames);
        if sieve.was_too_coarse() {
            Sample::take(CaptureTime::ZERO, files, interfaces, max_frames, max_sightings)
        } else {
            sample
        }
    }

    fn fill(
        attempt: &mut Prescan<impl Cutter>,
        sieve: &mut Sieve,
        from: CaptureTime,
        files: &[Arc<InputFile>],
        interfaces: &Interfaces,
        max_frames: u64,
    ) -> Sample {
        let mut sample = Sample::default();
        let (mut frames, mut last) = (0, CaptureTime::MAX);
        let begun = files.partition_point(|file| file.head.first.is_some_and(|first| first < from));
        for file in &files[begun.saturating_sub(1)..] {
            let (mut timed, mut capture) =
                ((!file.head.lacks_clock).then_some(&mut *sieve), file.open_preview_from(from, interfaces));
            while frames < max_frames
                && let Some(capture) = &mut capture
                && let Ok(next) = capture.next_with_repair()
            {
                let Some((frame, repair)) = next else {
                    attempt.handle_end(capture);
                    break;
                };
                attempt.handle_repair(repair);
                if frame.time < from {
                    capture.burst().into_iter().for_each(|burst| burst.before(from).for_each(drop));
                    continue;
                }
                sample.first.get_or_insert(frame.time);
                sample.longest_silence = sample.longest_silence.max(frame.time.saturating_since(last));
                frames += sample.add_all(std::iter::once(frame), attempt, timed.as_deref_mut());
                if let Some(burst) = capture.burst() {
                    let burst =
                        burst.at_most(max_frames - frames).with_silences_up_to(sample.longest_silence);
                    frames += sample.add_all(burst, attempt, timed.as_deref_mut());
                }
                last = capture.last();
            }
            if frames == max_frames {
                sample.traffic.sightings = sieve.finish();
                return sample;
            }
        }
        sample.traffic.sightings = sieve.finish();
        Sample { is_exhausted: true, is_whole: true, ..sample }
    }

    /// Returns how many frames there were.
    #[inline(never)]
    pub fn add_all<'f>(
        &mut self,
        frames: impl Iterator<Item = Frame<'f>>,
        attempt: &mut Prescan<impl Cutter>,
        mut sieve: Option<&mut Sieve>,
    ) -> u64 {
        attempt.parse(
            frames,
            #[inline(always)]
            |packet, time| self.traffic.add(packet, time, sieve.as_deref_mut()),
        )
    }
}
