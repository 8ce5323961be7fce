//! What is known of each of a tap's sources other than the port.

use std::collections::BTreeMap;

use crosstap_packet::TrafficSource;
use crosstap_slice::Activity;

use crate::darkness::Darkness;

type Watch = (Darkness, Activity);

/// Every tunnelled frame asks for these, so they are found without a search.
const COMMON: [TrafficSource; 3] = [TrafficSource::Host, TrafficSource::Tunnels, TrafficSource::HostsTunnels];

#[derive(Default)]
pub(super) struct Watches {
    common: [Option<Box<Watch>>; COMMON.len()],
    rest: BTreeMap<TrafficSource, Box<Watch>>,
}

#[inline(always)]
fn place(source: TrafficSource) -> Option<usize> {
    COMMON.iter().position(|common| std::mem::discriminant(common) == std::mem::discriminant(&source))
}

impl Watches {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.common.iter().flatten().count() + self.rest.len()
    }

    #[inline(always)]
    pub fn get(&self, source: TrafficSource) -> Option<&Watch> {
        place(source).map_or_else(|| self.rest.get(&source), |at| self.common[at].as_ref()).map(Box::as_ref)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, source: TrafficSource) -> Option<&mut Watch> {
        match place(source) {
            Some(at) => self.common[at].as_deref_mut(),
            None => self.rest.get_mut(&source).map(Box::as_mut),
        }
    }

    #[inline(always)]
    pub fn get_or_add(&mut self, source: TrafficSource) -> &mut Watch {
        match place(source) {
            Some(at) => self.common[at].get_or_insert_with(new_watch),
            None => self.rest.entry(source).or_insert_with(new_watch),
        }
    }

    /// Forgets those that are one sender's tunnels.
    pub fn forget_senders(&mut self) {
        self.rest.retain(|source, _| !matches!(source, TrafficSource::Tunnel { .. }));
    }

    pub fn iter(&self) -> impl Iterator<Item = (TrafficSource, &Watch)> {
        let common = COMMON
            .into_iter()
            .zip(&self.common)
            .filter_map(|(source, watch)| Some((source, watch.as_deref()?)));
        common.chain(self.rest.iter().map(|(&source, watch)| (source, &**watch)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (TrafficSource, &mut Watch)> {
        let common = COMMON.into_iter().zip(&mut self.common);
        let common = common.filter_map(|(source, watch)| Some((source, watch.as_deref_mut()?)));
        common.chain(self.rest.iter_mut().map(|(&source, watch)| (source, &mut **watch)))
    }
}

/// It takes a large stack frame, which the callers must not have.
#[cold]
#[inline(never)]
fn new_watch() -> Box<Watch> {
    Box::new((Darkness::new(), Activity::default()))
}
