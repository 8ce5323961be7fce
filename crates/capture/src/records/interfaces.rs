//! The interfaces that a stream's frames were captured on, and the frames that they dropped.

use std::collections::HashMap;

use crosstap_timing::CaptureTime;

use super::record::Other;

const MAX_INTERFACES: usize = 1 << 16;

/// What a capture has just said about itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// It has one more interface, with this label.
    Interface(String),
    /// The capturing host has an interface with this Ethernet address.
    HostAddress([u8; 6]),
    /// Another capture begins, so nothing shows that the time since the last frame was captured.
    NewCapture,
    /// Its tool reports its drops when it ends.
    ReportsAtEnd,
    /// So many frames were dropped between the next frame and its interface's last.
    DropsBeforeFrame(u64),
    /// An interface has dropped so many frames since its last statistics, which may be none.
    Statistics { interface: u32, frames: u64 },
}

pub type Listener = Box<dyn FnMut(Notice) + Send>;

/// Frames that a capture says it lacks. Statistics may say that there are none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct InterfaceDrops {
    pub interface: u32,
    pub frames: u64,
    pub when: When,
}

/// Times are the capture's own, before any repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum When {
    /// Between the record just taken and its interface's previous one.
    BeforeRecord,
    /// At any time in this span, which is open where the capture does not say.
    Between { from: Option<CaptureTime>, to: Option<CaptureTime> },
}

/// What an interface's statistics say of its whole capture.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stated {
    pub start: Option<CaptureTime>,
    pub end: Option<CaptureTime>,
    /// How many frames were captured and not dropped. Zero if they do not say.
    pub frames: u64,
}

/// Numbers interfaces from zero, in the order in which the stream describes them.
#[derive(Default)]
pub(crate) struct InterfaceTable {
    all: Vec<KnownInterface>,
    numbers: HashMap<(Option<String>, u32), u32>,
    drops: Vec<InterfaceDrops>,
    pub(super) listener: Option<Listener>,
}

struct KnownInterface {
    name: Option<String>,
    nth: u32,
    /// What records have reported that no statistics have included yet.
    dropped_before_records: u64,
    stated: Stated,
}

impl InterfaceTable {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn name(&self, interface: u32) -> Option<&str> {
        self.all[interface as usize].name.as_deref()
    }

    /// Tells the interface from the others, and is the same in each file of a rotation.
    pub fn label(&self, interface: u32) -> String {
        match (self.name(interface), self.all[interface as usize].nth) {
            (Some(name), 0) => name.into(),
            (Some(name), nth) => format!("{name}-{nth}"),
            (None, nth) => nth.to_string(),
        }
    }

    /// An interface is the same in every section that has its name. `nth` tells apart those of one
    /// section that share a name or have none.
    pub(super) fn number(&mut self, name: Option<String>, nth: u32) -> Result<u32, Other> {
        let key = (name, nth);
        if let Some(&number) = self.numbers.get(&key) {
            return Ok(number);
        }
        if self.all.len() == MAX_INTERFACES {
            return Err(Other::Damaged("it has more than 65536 interfaces"));
        }
        let number = self.all.len() as u32;
        self.all.push(KnownInterface {
            name: key.0.clone(),
            nth,
            dropped_before_records: 0,
            stated: Stated::default(),
        });
        self.numbers.insert(key, number);
        self.notify(Notice::Interface(self.label(number)));
        Ok(number)
    }

    pub fn stated(&self, interface: u32) -> Stated {
        self.all[interface as usize].stated
    }

    /// Keeps the first start time, and the latest of the rest.
    pub(super) fn state(&mut self, interface: u32, latest: Stated) {
        let stated = &mut self.all[interface as usize].stated;
        *stated = Stated { start: stated.start.or(latest.start), ..latest };
    }

    #[cold]
    pub(super) fn dropped_before_record(&mut self, interface: u32, frames: u32) {
        self.all[interface as usize].dropped_before_records += u64::from(frames);
        self.notify(Notice::DropsBeforeFrame(frames.into()));
        self.drops.push(InterfaceDrops { interface, frames: frames.into(), when: When::BeforeRecord });
    }

    /// Statistics count again what records have already reported at its exact place.
    pub(super) fn dropped_in_statistics(&mut self, interface: u32, frames: u64, when: When) {
        let reported = &mut self.all[interface as usize].dropped_before_records;
        let repeated = frames.min(*reported);
        *reported -= repeated;
        let frames = frames - repeated;
        self.notify(Notice::Statistics { interface, frames });
        self.drops.push(InterfaceDrops { interface, frames, when });
    }

    pub(super) fn notify(&mut self, notice: Notice) {
        if let Some(listener) = &mut self.listener {
            listener(notice);
        }
    }

    pub(super) fn drain_drops(&mut self) -> impl Iterator<Item = InterfaceDrops> {
        self.drops.drain(..)
    }
}
