//! One queue's thread: it sends each frame at its time, and times the capture.

use std::io;
use std::iter::Sum;
use std::sync::mpsc::Receiver;
use std::time::{Duration, SystemTime};

use crosstap_timing::CaptureTime;
use crosstap_traffic::SNAP_LEN;
use rustix::time::{ClockId, clock_gettime};

use crate::encapsulation::Wrapper;
use crate::kernel::{BURST, QueueSocket};

/// A sender that is ahead sleeps at least so long, as a card holds its interrupts back.
const LEAST_SLEEP: Duration = Duration::from_micros(200);
/// Much later frames would split connections that have no long silence.
const MOST_LATENESS: Duration = Duration::from_secs(10);
/// Of every so many frames, the first [`PAIRED`] also go to the twin.
const ROUND_FRAMES: u64 = 8 * PAIRED;
const PAIRED: u64 = 1 << 14;
/// So many of these only bring the twin's buffers into the cache, and are not timed.
const WARMING: u64 = 1 << 11;

/// A frame that waits for its time.
pub(crate) struct DueFrame {
    pub time: CaptureTime,
    pub flow: u32,
    pub wire_len: u16,
    pub len: u8,
    pub headers: [u8; SNAP_LEN],
}

/// What was sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sent {
    pub frames: u64,
    /// The furthest that a frame was behind its time.
    pub worst_lateness: Duration,
    /// How many frames were timed, and the CPU time that they took at the captured interface and at its twin.
    pub paired_frames: u64,
    pub captured_cpu: Duration,
    pub twin_cpu: Duration,
}

impl Sent {
    /// The kernel's time for capturing all the frames.
    pub fn capture_cpu(&self) -> Duration {
        self.for_all_frames(self.captured_cpu.saturating_sub(self.twin_cpu))
    }

    /// The time for sending all the frames through a veth that drops them.
    pub fn rig_cpu(&self) -> Duration {
        self.for_all_frames(self.twin_cpu)
    }

    fn for_all_frames(&self, paired: Duration) -> Duration {
        paired.mul_f64(self.frames as f64 / self.paired_frames.max(1) as f64)
    }
}

impl Sum for Sent {
    fn sum<I: Iterator<Item = Sent>>(all: I) -> Sent {
        all.fold(Sent::default(), |sum, own| Sent {
            frames: sum.frames + own.frames,
            worst_lateness: sum.worst_lateness.max(own.worst_lateness),
            paired_frames: sum.paired_frames + own.paired_frames,
            captured_cpu: sum.captured_cpu + own.captured_cpu,
            twin_cpu: sum.twin_cpu + own.twin_cpu,
        })
    }
}

pub(crate) struct Sender {
    captured: QueueSocket,
    twin: QueueSocket,
    wrapper: Wrapper,
    bursts: u64,
    sent: Sent,
}

impl Sender {
    pub fn new(captured: QueueSocket, twin: QueueSocket, wrapper: Wrapper) -> Sender {
        Sender { captured, twin, wrapper, bursts: 0, sent: Sent::default() }
    }

    /// Sends frames by the wall clock until the channel closes.
    pub fn run(mut self, lots: Receiver<Vec<DueFrame>>) -> io::Result<Sent> {
        let due = |frame: &DueFrame| frame.time.since_zero().to_duration();
        for lot in lots {
            let mut rest = &lot[..];
            while let Some(first) = rest.first() {
                let now = wall_clock();
                if due(first) > now {
                    std::thread::sleep(LEAST_SLEEP.max(due(first) - now));
                    continue;
                }
                if now - due(first) > MOST_LATENESS {
                    let advice = "lower the rate, or give it more cores and queues";
                    return Err(io::Error::other(format!(
                        "a queue is over {MOST_LATENESS:?} behind; {advice}"
                    )));
                }
                let count = rest.iter().take(BURST).take_while(|frame| due(frame) <= now).count();
                self.send(rest.split_off(..count).expect("they were counted"))?;
                self.sent.worst_lateness =
                    self.sent.worst_lateness.max(wall_clock().saturating_sub(due(first)));
            }
        }
        Ok(self.sent)
    }

    fn send(&mut self, burst: &[DueFrame]) -> io::Result<()> {
        let turn = self.sent.frames % ROUND_FRAMES;
        self.bursts += 1;
        self.sent.frames += burst.len() as u64;
        for frame in burst {
            let (headers, wire_len) =
                self.wrapper.wrap(&frame.headers[..frame.len.into()], frame.wire_len.into(), frame.flow);
            self.captured.stage(headers, wire_len);
            if turn < PAIRED {
                self.twin.stage(headers, wire_len);
            }
        }
        if turn >= PAIRED {
            return self.captured.send();
        }
        // Whichever goes first after a sleep is slower. This order keeps in step with no pattern of sleeps.
        let (captured_cpu, twin_cpu);
        if self.bursts.count_ones().is_multiple_of(2) {
            (captured_cpu, twin_cpu) = (timed(&mut self.captured)?, timed(&mut self.twin)?);
        } else {
            (twin_cpu, captured_cpu) = (timed(&mut self.twin)?, timed(&mut self.captured)?);
        }
        if turn >= WARMING {
            self.sent.paired_frames += burst.len() as u64;
            self.sent.captured_cpu += captured_cpu;
            self.sent.twin_cpu += twin_cpu;
        }
        Ok(())
    }
}

fn timed(socket: &mut QueueSocket) -> io::Result<Duration> {
    let before = thread_cpu();
    socket.send().map(|()| thread_cpu() - before)
}

pub(crate) fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
