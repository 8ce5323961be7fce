//! From the user's files to taps.

use crosstap_inputs::{CapturedTap, Event, Inputs};

use crate::{Tap, spools};

/// What an open capture holds: its buffers, and some frames that wait to be sorted.
const READER_BYTES: usize = 152 << 10;

pub fn open_taps(Inputs { captured, spooled }: Inputs) -> anyhow::Result<Vec<Tap>> {
    let spooled = spooled.into_iter().map(|(name, paths)| spools::open(name, paths.into_iter()));
    captured.into_iter().map(|tap| Ok(open_captured(tap))).chain(spooled).collect()
}

fn open_captured(captured: CapturedTap) -> Tap {
    let (name, buffer_bytes) = (captured.name.clone(), READER_BYTES + captured.held_bytes());
    let clock_correction_us = captured.clock_offset_us;
    let mut reader = captured.read();
    let mut tap = Tap::new(name, move |inlet| {
        reader.read(
            #[inline(always)]
            |event| {
                match event {
                    Event::Frame(frame, restamped) => inlet.frame(frame, restamped),
                    Event::Gap(gap) => inlet.gaps.push(gap),
                    Event::Fault(fault) => inlet.faults.push(fault),
                    Event::End { missing_from_us, .. } => {
                        inlet.missing_from_us = missing_from_us;
                        inlet.gaps.extend(missing_from_us.map(|from_us| from_us..u64::MAX));
                    }
                }
                !inlet.is_full()
            },
        )
    });
    (tap.buffer_bytes, tap.clock_correction_us) = (buffer_bytes, clock_correction_us);
    tap
}
