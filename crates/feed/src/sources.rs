//! Decides for which time a tap's frames vouch.
//!
//! Each [source](TrafficSource) can fail while the others go on, so only its own readable frames vouch for it. One that
//! is not busy vouches by the clock. The tap vouches for a time once all its sources do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_packet::{Frame, Parsed, Skip, Stations, TrafficSource};
use crosstap_slice::steady::PAUSE;
use crosstap_slice::{Activity, BothWays, LostDirection};
use crosstap_timing::{CaptureTime, Micros};

use super::PlainStretch;
use super::destinations::Destinations;
use crate::darkness::{Darkness, Routine, Verdict};
use crate::lost_parts::LostParts;
use crate::sides::Sides;
use crate::watches::Watches;

/// Each takes 8 KiB. Any further mirrors are watched only as a part of all tunnels.
const MAX_MIRRORS: usize = 256;
/// Frames have all sources looked at this often.
const REVIEW: Micros = Micros::from_millis(10);

pub(super) struct Sources {
    port: Darkness,
    /// The tap's sorter notes every packet anyway. So the port needs its own activity only once the host has had a packet,
    /// or a packet has been held back.
    port_activity: Option<Box<Activity>>,
    others: Watches,
    /// The last tunnelled packet came in a tunnel that may be traffic on the mirrored link.
    tunnels_may_be_traffic: bool,
    /// The sources that have had no packet since an unreadable frame, and until when their other frames show nothing.
    unreadable: BTreeMap<TrafficSource, CaptureTime>,
    destinations: Destinations,
    pub sides: Sides,
    lost_parts: LostParts,
    /// Those that owed TCP before the feed began.
    inherited: BTreeSet<TrafficSource>,
    /// When the sources other than the port were last looked at, and what they said.
    review: (CaptureTime, Verdict),
    /// Those of the port's last packet.
    pub stations: Stations,
    /// False if the capture tells which frames are its own host's.
    pub may_have_hosts_frames: bool,
    /// The darkness that has been found. The caller drains it.
    pub gaps: Vec<Range<CaptureTime>>,
}

impl Sources {
    pub fn new() -> Sources {
        Sources {
            port: Darkness::new(),
            port_activity: None,
            others: Watches::default(),
            tunnels_may_be_traffic: false,
            unreadable: BTreeMap::new(),
            destinations: Destinations::default(),
            sides: Sides::default(),
            lost_parts: LostParts::default(),
            inherited: BTreeSet::new(),
            review: (CaptureTime::ZERO, Verdict::SOUND),
            stations: Stations::default(),
            may_have_hosts_frames: true,
            gaps: Vec::new(),
        }
    }

    /// Takes a frame for every source but the port. Returns whether it vouches for the port, which must then be given it.
    /// The port's own packets always do, and need not come here while they keep to the [`routine`](Self::routine).
    #[inline(never)]
    pub fn handle_frame(
        &mut self,
        frame: Frame,
        source: TrafficSource,
        is_hosts: bool,
        outcome: Result<&Parsed, Skip>,
    ) -> bool {
        let (time, packet) = (frame.time, outcome.ok());
        if matches!(outcome, Err(Skip::Malformed | Skip::UnknownLink)) {
            if self.unreadable.len() < MAX_MIRRORS {
                self.unreadable.insert(source, time.saturating_add(PAUSE));
            }
            return false;
        }
        if !self.unreadable.is_empty() {
            self.unreadable.retain(|&other, until| time < *until && (other != source || packet.is_none()));
            if self.unreadable.contains_key(&source) {
                return false;
            }
        }
        if !matches!(source, TrafficSource::Port | TrafficSource::Host) {
            let is_mirror = source != TrafficSource::Tunnels;
            self.vouch(TrafficSource::Tunnels, time, packet, true);
            self.vouch(TrafficSource::Host, time, None, false);
            if let Some(source) =
                if is_mirror { Some(source) } else { self.possible_mirror(&frame, packet.is_some()) }
            {
                self.vouch(source, time, packet, self.others.len() < MAX_MIRRORS);
            }
            // The tap's next agent may be unable to tell where they end, so any tunnel's frame will do.
            self.vouch(TrafficSource::HostsTunnels, time, packet, is_hosts && !is_mirror);
            if packet.is_some() {
                self.tunnels_may_be_traffic = !(is_mirror || is_hosts);
            }
            return true;
        }
        if packet.is_none()
            && !is_hosts
            && (outcome.err() == Some(Skip::NotIp)
                || (frame.is_flooded() && !frame.is_routing_hello_of(&self.stations)))
        {
            return false;
        }
        // A control frame shows that a link which carried tunnels is only drained.
        if packet.is_none() && self.tunnels_may_be_traffic && !frame.may_be_hosts_talk() {
            let known = self.others.iter().map(|(source, _)| source);
            let tunnels = known
                .filter(|source| matches!(source, TrafficSource::Tunnels | TrafficSource::Tunnel { .. }));
            Vec::from_iter(tunnels).into_iter().for_each(|source| self.vouch(source, time, None, false));
        }
        if packet.is_none() && self.may_have_hosts_frames && frame.may_be_hosts_own(&self.stations) {
            return false;
        }
        // The host's traffic may be what the tap is there for, but is not missed while the port shows any other.
        self.vouch(TrafficSource::Host, time, packet.filter(|_| is_hosts), is_hosts);
        !is_hosts
    }

    fn possible_mirror(&mut self, frame: &Frame, is_packet: bool) -> Option<TrafficSource> {
        if self.destinations.are_several {
            return None;
        }
        let [sender, destination] = frame.ends_of_possible_mirror()?;
        if is_packet {
            self.destinations.handle_packet(destination, frame.time);
        }
        if !self.destinations.are_several {
            return Some(TrafficSource::Tunnel { sender });
        }
        self.others.forget_senders();
        None
    }

    /// Takes a frame of a source other than the port. Unless it `may_add`, only a known source is heeded.
    #[inline(always)]
    pub fn vouch(
        &mut self,
        source: TrafficSource,
        time: CaptureTime,
        packet: Option<&Parsed>,
        may_add: bool,
    ) {
        let found = if may_add { Some(self.others.get_or_add(source)) } else { self.others.get_mut(source) };
        let Some((darkness, activity)) = found else { return };
        let dark = darkness.handle_frame(time, packet.is_some(), || activity);
        packet.into_iter().for_each(|packet| activity.handle_packet(packet, time));
        self.gaps.extend(dark);
    }

    /// Takes a frame that vouches for the port. `activity` holds the tap's packets before it.
    #[inline(always)]
    pub fn handle_port_frame<'a>(
        &mut self,
        time: CaptureTime,
        packet: Option<&Parsed>,
        activity: impl FnOnce() -> &'a Activity,
    ) {
        let activity = || self.port_activity.as_deref().unwrap_or_else(|| activity());
        self.gaps.extend(self.port.handle_frame(time, packet.is_some(), activity));
        self.note_port_packets(packet.into_iter().map(|packet| (*packet, time)));
    }

    /// Call it for a packet that does not vouch for the port, or reaches the sorter late. `activity` holds the tap's
    /// packets before it.
    pub fn part_from_sorter<'a>(&mut self, activity: impl FnOnce() -> &'a Activity) {
        self.port_activity.get_or_insert_with(|| Box::new(activity().clone()));
    }

    #[inline(always)]
    fn note_port_packets(&mut self, packets: impl Iterator<Item = (Parsed, CaptureTime)>) {
        if let Some(activity) = &mut self.port_activity {
            packets.for_each(|(packet, time)| activity.handle_packet(&packet, time));
        }
    }

    /// See [`Darkness::routine`], for the port.
    #[inline(always)]
    pub fn routine(&self) -> Option<Routine> {
        self.port.routine().filter(|_| self.unreadable.is_empty())
    }

    /// Takes frames up to `last` that vouch for the port, and all kept to the [`routine`](Self::routine).
    #[inline(always)]
    pub fn pass_port_frames(
        &mut self,
        last: CaptureTime,
        packets: impl Iterator<Item = (Parsed, CaptureTime)>,
    ) {
        self.port.pass_frames(last);
        self.note_port_packets(packets);
        if let Some(host) = self.others.get_mut(TrafficSource::Host) {
            host.0.pass_frames(last);
        }
    }

    /// Takes a stretch with its packets, unless one of its frames would be worth a closer look.
    pub fn pass_stretch(
        &mut self,
        stretch: &PlainStretch,
        packets: impl ExactSizeIterator<Item = Parsed> + Clone,
    ) -> bool {
        let (first, last) = (*stretch.span.start(), stretch.last_mirrored);
        let (has_packets, has_others) = (packets.len() > 0, packets.len() < stretch.frames.len());
        let packets = packets.map(|packet| (packet, first + Micros::from_narrow(packet.row.time())));
        let needs_senders = stretch.is_tunnelled
            && (self.destinations.may_be_one() || self.others.get(TrafficSource::HostsTunnels).is_some());
        if needs_senders || !stretch.is_routine(self.routine()) {
            return false;
        }
        if stretch.is_tunnelled {
            let tunnels = self.others.get_mut(TrafficSource::Tunnels);
            let Some((watch, activity)) = tunnels.filter(|(watch, _)| stretch.is_routine(watch.routine()))
            else {
                return false;
            };
            watch.pass_frames(last);
            packets.clone().for_each(|(packet, time)| activity.handle_packet(&packet, time));
            self.tunnels_may_be_traffic |= has_packets;
        } else if has_others && (self.may_have_hosts_frames || self.tunnels_may_be_traffic) {
            return false;
        }
        self.pass_port_frames(last, packets);
        true
    }

    /// As [`at`](Self::at), but quick enough for every frame. What it says of sources other than the port may be a little old.
    #[inline(always)]
    pub fn at_frame<'a>(&mut self, now: CaptureTime, activity: impl FnOnce() -> &'a Activity) -> Verdict {
        if self.others.len() > 0 && now.saturating_since(self.review.0) >= REVIEW {
            return self.at(now, activity());
        }
        let port = match self.port.in_routine(now) {
            Some(verdict) => (verdict, None),
            None => self.port.at(now, || self.port_activity.as_deref().unwrap_or_else(|| activity())),
        };
        self.review.1.and(port, &mut self.gaps)
    }

    /// Says what is known once every frame before `now` is in.
    #[inline(never)]
    pub fn at(&mut self, now: CaptureTime, activity: &Activity) -> Verdict {
        self.excuse_host(now);
        let (activity, mut others) = (self.port_activity.as_deref().unwrap_or(activity), Verdict::SOUND);
        for (_, (darkness, activity)) in self.others.iter_mut() {
            others = others.and(darkness.at(now, || activity), &mut self.gaps);
        }
        self.review = (now, others);
        others.and(self.port.at(now, || activity), &mut self.gaps)
    }

    /// The host owes no TCP while the link beside it has a crowd.
    fn excuse_host(&mut self, now: CaptureTime) {
        let has_crowd = |source: &TrafficSource| match *source {
            TrafficSource::Host => self.port.has_crowd(now),
            TrafficSource::HostInterface(number) => {
                self.others.get(TrafficSource::Interface(number)).is_some_and(|other| other.0.has_crowd(now))
            }
            _ => false,
        };
        for source in Vec::from_iter(self.others.iter().map(|(source, _)| source).filter(has_crowd)) {
            let (darkness, activity) = self.others.get_or_add(source);
            darkness.forgive(now, activity);
        }
    }

    fn all<'a>(
        &'a mut self,
        activity: &'a Activity,
    ) -> impl Iterator<Item = (TrafficSource, &'a mut Darkness, &'a Activity)> {
        let port = (TrafficSource::Port, &mut self.port, self.port_activity.as_deref().unwrap_or(activity));
        self.others.iter_mut().map(|(source, other)| (source, &mut other.0, &other.1)).chain([port])
    }

    /// The sources whose silence is darkness, and [`TrafficSource::Any`] if one is dark at this time.
    pub fn owing(&mut self, now: CaptureTime, activity: &Activity) -> BTreeSet<TrafficSource> {
        let both_ways = &self.port_activity.as_deref().unwrap_or(activity).both_ways;
        let mut owing = BTreeSet::from_iter(both_ways.percent().map(TrafficSource::BothWays));
        owing.extend(self.lost_parts.for_next_agent());
        for (source, darkness, activity) in self.all(activity) {
            owing.extend(darkness.owes(|| activity).then_some(source));
            owing.extend(darkness.verdict(now, || activity).is_dark.then_some(TrafficSource::Any));
        }
        owing
    }

    /// Takes what was [`owing`](Self::owing) before the feed `began`. A later call corrects an earlier one.
    pub fn inherit(
        &mut self,
        sources: &BTreeSet<TrafficSource>,
        began: CaptureTime,
        activity: &mut Activity,
    ) {
        if self.inherited == *sources {
            return;
        }
        let earlier = std::mem::replace(&mut self.inherited, sources.clone());
        if !earlier.is_subset(sources) {
            self.forgive(self.review.0, activity);
        }
        if self.others.get(TrafficSource::Tunnels).is_none_or(|tunnels| tunnels.0.first_frame.is_none()) {
            self.tunnels_may_be_traffic = sources.contains(&TrafficSource::Tunnels)
                && !sources.iter().any(|source| {
                    matches!(source, TrafficSource::Mirror { .. } | TrafficSource::HostsTunnels)
                });
        }
        let was_dark = sources.contains(&TrafficSource::Any);
        for &source in sources {
            let darkness = match source {
                TrafficSource::BothWays(percent) => {
                    self.both_ways(activity).inherit(percent, began);
                    continue;
                }
                TrafficSource::LostPart { .. } | TrafficSource::WholePart { .. } => {
                    self.lost_parts.inherit(source, began);
                    continue;
                }
                TrafficSource::Any if sources.len() > 1 => continue,
                TrafficSource::Tunnel { .. } if self.destinations.are_several => continue,
                TrafficSource::Port | TrafficSource::Any => &mut self.port,
                _ => &mut self.others.get_or_add(source).0,
            };
            let dark = darkness.inherit(began, was_dark);
            self.gaps.extend(dark);
        }
    }

    /// The directions that it lacks in the window from `now` on. Call it once in each window.
    pub fn lost_directions(
        &mut self,
        window: Range<CaptureTime>,
        activity: &mut Activity,
    ) -> Vec<LostDirection> {
        let is_symmetric = self.both_ways(activity).percent() >= Some(50);
        let whole = self.both_ways(activity).lost_until(window.end);
        self.lost_parts.hand_over(&mut self.sides);
        self.sides.review(window.start, is_symmetric);
        let is_mirror = |source: &TrafficSource| {
            matches!(
                source,
                TrafficSource::Mirror { .. } | TrafficSource::Tunnel { .. } | TrafficSource::Interface(_)
            )
        };
        let mirrors = self.others.iter_mut().filter(|(source, _)| is_mirror(source));
        let mirrors = mirrors.map(|(source, other)| (source, &mut other.1.both_ways));
        let tap_lacks_since = whole.as_ref().map(|whole| whole.span.start);
        self.lost_parts.review(window.start, (self.sides.all(), is_symmetric), tap_lacks_since, mirrors);
        let parts = self.lost_parts.starts();
        let parts = parts.map(|start| LostDirection { span: start..window.end, both_ways_percent: None });
        parts.chain(whole).collect()
    }

    /// Whether the tunnels that are not made for mirrors may bring one.
    #[inline(always)]
    pub fn may_have_mirror_in_tunnels(&self) -> bool {
        self.destinations.may_be_one()
    }

    /// The port's.
    fn both_ways<'a>(&'a mut self, activity: &'a mut Activity) -> &'a mut BothWays {
        &mut self.port_activity.as_deref_mut().unwrap_or(activity).both_ways
    }

    /// Takes the sources that are dark or drained at this time for ones that never were busy.
    pub fn forgive(&mut self, now: CaptureTime, activity: &mut Activity) {
        self.both_ways(activity).forgive();
        self.others.iter_mut().for_each(|(_, other)| other.1.both_ways.forgive());
        self.sides.forgive();
        self.lost_parts = LostParts::default();
        self.all(activity).for_each(|(_, darkness, activity)| darkness.forgive(now, activity));
    }

    /// Says that no frame will come to show that a source's return has lasted.
    pub fn flush(&mut self) {
        let others = self.others.iter().map(|(_, other)| &other.0);
        self.gaps.extend(others.chain([&self.port]).filter_map(Darkness::unended));
    }

    /// For each source that a frame has vouched for, the time from the first such frame to the last.
    pub fn spans(&self) -> impl Iterator<Item = (TrafficSource, Range<CaptureTime>)> {
        let others = self.others.iter().map(|(source, other)| (source, &other.0));
        let all = others.chain([(TrafficSource::Port, &self.port)]);
        all.filter_map(|(source, darkness)| Some((source, darkness.first_frame?..darkness.last_frame)))
    }

    /// The starts of those. Senders that are no longer watched by themselves count as a part of all tunnels.
    pub fn first_frames(&self) -> impl Iterator<Item = (TrafficSource, CaptureTime)> {
        let tunnels = self.others.get(TrafficSource::Tunnels).filter(|_| self.destinations.are_several);
        let senders = self.inherited.iter().filter(|source| matches!(source, TrafficSource::Tunnel { .. }));
        let senders = senders.filter_map(move |&sender| Some((sender, tunnels?.0.first_frame?)));
        self.spans().map(|(source, span)| (source, span.start)).chain(senders)
    }
}
