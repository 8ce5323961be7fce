//! Parses frames some at a time. Reading a packet that has only just been written stalls the processor for as long
//! as the parsing took.

use crosstap_packet::{Frame, Parsed, Parser, parse_plain};
use crosstap_timing::CaptureTime;
use fearless_simd::{Level, dispatch};

const GROUP_PACKETS: usize = 32;

#[derive(Default)]
pub struct GroupParser {
    parser: Parser,
    group: Box<([Parsed; GROUP_PACKETS], [CaptureTime; GROUP_PACKETS])>,
}

impl GroupParser {
    /// Gives `each` the frames' packets with their times, and returns how many frames there were.
    #[inline(always)]
    pub fn parse<'f>(
        &mut self,
        frames: impl Iterator<Item = Frame<'f>>,
        mut each: impl FnMut(&Parsed, CaptureTime),
    ) -> u64 {
        let (GroupParser { parser, group }, mut all) = (self, 0);
        let (packets, times) = &mut **group;
        dispatch!(Level::new(), simd => {
            let (mut frames, mut has_ended) = (frames, false);
            while !has_ended {
                let mut len = 0;
                while len < GROUP_PACKETS {
                    let Some(frame) = frames.next() else {
                        has_ended = true;
                        break;
                    };
                    (times[len], all) = (frame.time, all + 1);
                    let packet = &mut packets[len];
                    if parse_plain(simd, &frame, 0, packet).unwrap_or_else(|| parser.walk_into(&frame, packet)).is_ok() {
                        len += 1;
                    }
                }
                for at in 0..len {
                    each(&packets[at], times[at]);
                }
            }
        });
        all
    }
}
