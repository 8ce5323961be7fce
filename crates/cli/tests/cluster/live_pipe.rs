//! The writing end of a live pipe, on a link that carries control frames.

use std::io::{self, Write};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crosstap_timing::{CaptureTime, SignedMicros};

use crate::harness::{Job, capture_now};
use crate::live::{PCAP_HEADER, pcap_syn};

/// Each write goes in one piece between two control frames, which move the tap's watermark.
pub struct LivePipe(Arc<Mutex<State>>);

struct State {
    stdin: ChildStdin,
    /// How far the control frames' clock is ahead. `None` while there are none.
    ahead_s: Option<i64>,
}

impl LivePipe {
    /// Starts an agent that reads standard input, and writes a pcap header for raw IP.
    pub fn start(command: &mut Command) -> (Job, LivePipe) {
        let mut tap = Job::start(command.stdin(Stdio::piped()));
        let pipe = LivePipe::new(tap.process.take_stdin().unwrap());
        (tap, pipe)
    }

    pub fn new(mut stdin: ChildStdin) -> LivePipe {
        stdin.write_all(&PCAP_HEADER.map(u32::to_le_bytes).concat()).unwrap();
        let state = Arc::new(Mutex::new(State { stdin, ahead_s: Some(0) }));
        let shared = Arc::downgrade(&state);
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(Duration::from_millis(50));
                let Some(state) = shared.upgrade() else { return };
                let State { stdin, ahead_s } = &mut *state.lock().unwrap();
                if let Some(ahead_s) = ahead_s {
                    _ = stdin.write_all(&pcap_igmp(
                        capture_now().saturating_add_signed(SignedMicros::from_secs(*ahead_s)),
                    ));
                }
            }
        });
        LivePipe(state)
    }

    /// `None` ends the control frames. Otherwise their clock is so far ahead.
    pub fn set_clock(&self, ahead_s: Option<i64>) {
        self.0.lock().unwrap().ahead_s = ahead_s;
    }
}

impl Write for LivePipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().unwrap().stdin.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The capturing host may have sent it, so it does not show that the mirror works.
fn pcap_igmp(time: CaptureTime) -> Vec<u8> {
    const PROTOCOL_AT: usize = 16 + 9;
    const IGMP: u8 = 2;
    let mut frame = pcap_syn(time, 0);
    frame[PROTOCOL_AT] = IGMP;
    frame
}
