//! A thread that adds a busy step's packets to their shards' lists.
//!
//! Those writes go to thousands of places, and wait for memory. The thread that routes the packets is spared that.

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;

use fearless_simd::{Level, dispatch};

use super::group::PacketGroup;
use super::lists::StepLists;
use super::packets::GroupSource;
use super::tray::Tray;

/// A tray is handed over once it has so many packets. Each time that the thread wakes, it must fetch the ends of all lists
/// anew, so trays of a quarter the size cost a tenth more processor.
const TRAY_PACKETS: usize = 65_536;
/// So many take 13 MB with their parcels. They last for some milliseconds in which the thread gets no core.
const TRAYS: usize = 4;

/// It ends with its step.
pub struct FilingThread {
    tray: Tray,
    full: Sender<Tray>,
    emptied: Receiver<Tray>,
    trays: usize,
    thread: JoinHandle<StepLists>,
}

impl FilingThread {
    pub fn start(mut lists: StepLists) -> FilingThread {
        let ((full, trays), (back, emptied)) = (mpsc::channel::<Tray>(), mpsc::channel());
        let work = move || {
            let mut extras_shards = Vec::new();
            for mut tray in trays {
                dispatch!(Level::new(), _ => tray.file(&mut lists, &mut extras_shards));
                // Nobody listens if the step has been dropped.
                _ = back.send(tray);
            }
            lists
        };
        let thread =
            std::thread::Builder::new().name("file".into()).spawn(work).expect("the system starts a thread");
        FilingThread { tray: Tray::default(), full, emptied, trays: 1, thread }
    }

    /// Takes a group that has its routes. It waits if the thread has all the trays.
    #[inline(always)]
    pub fn add(&mut self, packets: GroupSource, group: &PacketGroup, with_extras: u64) {
        self.tray.add(packets, group, with_extras);
        if self.tray.packets() >= TRAY_PACKETS {
            self.change_trays();
        }
    }

    #[inline(never)]
    fn change_trays(&mut self) {
        self.full.send(std::mem::take(&mut self.tray)).expect("filing does not panic");
        match self.emptied.try_recv() {
            Ok(tray) => self.tray = tray,
            Err(_) if self.trays < TRAYS => self.trays += 1,
            Err(_) => self.tray = self.emptied.recv().expect("filing does not panic"),
        }
    }

    /// Waits until every item is in its list.
    pub fn finish(self) -> StepLists {
        self.full.send(self.tray).expect("filing does not panic");
        drop(self.full);
        self.thread.join().expect("filing does not panic")
    }
}
