//! Decides for which time a tap's frames vouch.
//!
//! Each [source](TrafficSource) can fail while the others go on, so only its own readable frames vouch for it. One that
//! is not busy vouches by the clock. The tap vouches for a time once all its sources do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_packet::{Frame, Parsed, Skip, Stations, TrafficSource, link_type};
use crosstap_timing::{CaptureTime, Micros};

use super::PlainStretch;
use super::destinations::Destinations;
use crate::activity::Activity;
use crate::darkness::{DARK, Darkness, PAUSE};

/// Each takes 8 KiB. Any further mirrors are watched only as a part of all tunnels.
const MAX_MIRRORS: usize = 256;
/// Frames have all sources looked at this often.
const REVIEW: Micros = Micros::from_millis(10);

pub(super) struct Sources {
    port: Watch,
    /// The tap's sorter notes every packet anyway. So the port needs its own activity only once the host has had a packet.
    port_activity: Option<Box<Activity>>,
    others: BTreeMap<TrafficSource, Box<(Watch, Activity)>>,
    /// The last tunnelled packet came in a tunnel that may be traffic on the mirrored link.
    tunnels_may_be_traffic: bool,
    /// The sources that have had no packet since an unreadable frame, and until when their other frames show nothing.
    unreadable: BTreeMap<TrafficSource, CaptureTime>,
    destinations: Destinations,
    were_busy: BTreeSet<TrafficSource>,
    expected: BTreeSet<TrafficSource>,
    /// When the sources other than the port were last looked at, and what they said.
    review: (CaptureTime, Verdict),
    /// Those of the port's last packet.
    pub stations: Stations,
    /// False if the capture tells which frames are its own host's.
    pub may_have_hosts_frames: bool,
    /// The darkness that has been found. The caller drains it.
    pub gaps: Vec<Range<CaptureTime>>,
}

#[derive(Clone, Copy)]
pub(super) struct Verdict {
    /// No darkness will turn out to have begun before this time.
    pub settled: CaptureTime,
    pub is_dark: bool,
}

impl Sources {
    pub fn new() -> Sources {
        Sources {
            port: Watch::new(false),
            port_activity: None,
            others: BTreeMap::new(),
            tunnels_may_be_traffic: false,
            unreadable: BTreeMap::new(),
            destinations: Destinations::default(),
            were_busy: BTreeSet::new(),
            expected: BTreeSet::new(),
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
            self.vouch(
                TrafficSource::HostsTunnels,
                time,
                packet.filter(|_| is_hosts),
                is_hosts && !is_mirror,
            );
            if packet.is_some() {
                self.tunnels_may_be_traffic = !(is_mirror || is_hosts);
            }
            return true;
        }
        // A control frame shows that a link which carried tunnels is only drained.
        if packet.is_none() && self.tunnels_may_be_traffic && !self.may_be_said_to_host(&frame) {
            let known = self.others.keys().chain(&self.were_busy).copied();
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

    /// Tunnels that lead to one address may end at the host, whose port also gets its switch's multicasts.
    fn may_be_said_to_host(&self, frame: &Frame) -> bool {
        let is_multicast =
            frame.link_type == link_type::ETHERNET && frame.data.first().is_some_and(|byte| byte & 1 != 0);
        let mut known = self.others.keys().chain(&self.were_busy);
        frame.may_be_hosts_talk()
            || (is_multicast
                && self.may_have_hosts_frames
                && !self.destinations.are_several
                && known.any(|source| matches!(source, TrafficSource::Tunnel { .. })))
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
        self.others.retain(|source, _| !matches!(source, TrafficSource::Tunnel { .. }));
        None
    }

    /// Takes a frame of a source other than the port. Unless it `may_add`, only a known source is heeded.
    pub fn vouch(
        &mut self,
        source: TrafficSource,
        time: CaptureTime,
        packet: Option<&Parsed>,
        may_add: bool,
    ) {
        let new = || Box::new((Watch::new(self.were_busy.contains(&source)), Activity::default()));
        let found = if may_add || self.were_busy.contains(&source) {
            Some(self.others.entry(source).or_insert_with(new))
        } else {
            self.others.get_mut(&source)
        };
        let Some((watch, activity)) = found.map(Box::as_mut) else { return };
        self.gaps.extend(watch.handle_frame(time, packet.is_some(), activity));
        packet.into_iter().for_each(|packet| activity.handle_packet(packet, time));
    }

    /// Takes a frame that vouches for the port. `activity` holds the tap's packets before it.
    #[inline(always)]
    pub fn handle_port_frame<'a>(
        &mut self,
        time: CaptureTime,
        packet: Option<&Parsed>,
        activity: impl FnOnce() -> &'a Activity,
    ) {
        self.port.is_busy = None;
        if !self.port.darkness.pass_frame(time) {
            let activity = self.port_activity.as_deref().unwrap_or(activity());
            self.gaps.extend(self.port.handle_frame(time, packet.is_some(), activity));
        }
        self.note_port_packets(packet.into_iter().map(|packet| (*packet, time)));
    }

    /// Call it for a packet that does not vouch for the port. `activity` holds the tap's packets before it.
    pub fn handle_hosts_packet<'a>(&mut self, activity: impl FnOnce() -> &'a Activity) {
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
    pub fn routine(&self) -> Option<(CaptureTime, Micros)> {
        self.port.darkness.routine().filter(|_| self.unreadable.is_empty())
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
        if let Some(host) = self.others.get_mut(&TrafficSource::Host) {
            host.0.pass_frames(last);
        }
    }

    /// Takes a stretch with its packets, unless one of its frames would be worth a closer look.
    pub fn pass_stretch(
        &mut self,
        stretch: &PlainStretch,
        packets: impl ExactSizeIterator<Item = Parsed> + Clone,
    ) -> bool {
        let (first, last) = stretch.span.clone().into_inner();
        let (has_packets, has_others) = (packets.len() > 0, packets.len() < stretch.frames.len());
        let packets = packets.map(|packet| (packet, first + Micros::from_narrow(packet.row.time())));
        let needs_senders = stretch.is_tunnelled
            && (self.destinations.may_be_one() || self.others.contains_key(&TrafficSource::HostsTunnels));
        if needs_senders || !stretch.is_routine(self.routine()) {
            return false;
        }
        if stretch.is_tunnelled {
            let tunnels = self.others.get_mut(&TrafficSource::Tunnels).map(Box::as_mut);
            let Some((watch, activity)) =
                tunnels.filter(|(watch, _)| stretch.is_routine(watch.darkness.routine()))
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
        if !self.others.is_empty() && now.saturating_since(self.review.0) >= REVIEW {
            return self.at(now, activity());
        }
        let port = match (self.port.darkness.routine(), self.port.is_busy) {
            (Some((last, pause)), _) if now.saturating_since(last) <= pause => (last, None),
            (_, Some(is_busy)) => self.port.darkness.at(now, || is_busy),
            _ => return self.at(now, activity()),
        };
        self.review.1.and(port, &mut self.gaps)
    }

    /// Says what is known once every frame before `now` is in.
    #[inline(never)]
    pub fn at(&mut self, now: CaptureTime, activity: &Activity) -> Verdict {
        let (activity, mut others) = (self.port_activity.as_deref().unwrap_or(activity), Verdict::SOUND);
        for other in self.others.values_mut() {
            others = others.and(other.0.at(now, &other.1), &mut self.gaps);
        }
        self.review = (now, others);
        others.and(self.port.at(now, activity), &mut self.gaps)
    }

    /// The sources whose silence is darkness, be they dark already or not.
    pub fn busy(&mut self, activity: &Activity) -> BTreeSet<TrafficSource> {
        let activity = self.port_activity.as_deref().unwrap_or(activity);
        let mut busy = BTreeSet::from_iter(self.port.is_busy(activity).then_some(TrafficSource::Port));
        busy.extend(
            self.others.iter_mut().filter_map(|(&source, other)| other.0.is_busy(&other.1).then_some(source)),
        );
        busy
    }

    /// Those, and the ones that were busy at an earlier call and have not been seen to fall quiet since.
    pub fn expected(&mut self, now: CaptureTime, activity: &Activity) -> BTreeSet<TrafficSource> {
        let mut expected = self.busy(activity);
        let going_on = self.spans().filter(|(_, span)| now.saturating_since(span.end) < DARK);
        expected.extend(going_on.map(|(source, _)| source).filter(|source| self.expected.contains(source)));
        self.expected.clone_from(&expected);
        expected
    }

    /// These were busy before the feed began. Their first traffic then need not last to be busy.
    pub fn set_were_busy(&mut self, sources: &BTreeSet<TrafficSource>) {
        if self.were_busy != *sources {
            self.were_busy = sources.clone();
            if !self.others.contains_key(&TrafficSource::Tunnels) {
                self.tunnels_may_be_traffic = sources.contains(&TrafficSource::Tunnels)
                    && !sources.iter().any(|source| {
                        matches!(source, TrafficSource::Mirror { .. } | TrafficSource::HostsTunnels)
                    });
            }
            self.port.set_was_busy(sources.contains(&TrafficSource::Port));
            self.others.iter_mut().for_each(|(source, other)| other.0.set_was_busy(sources.contains(source)));
        }
    }

    /// Takes the sources that are dark at this time for ones that never were busy.
    pub fn forget_dark(&mut self, now: CaptureTime, activity: &Activity) {
        self.others.retain(|_, other| other.0.at(now, &other.1).1.is_none());
        if self.port.at(now, self.port_activity.as_deref().unwrap_or(activity)).1.is_some() {
            self.port = Watch::new(false);
        }
    }

    /// For each source that a frame has vouched for, the time from the first such frame to the last.
    pub fn spans(&self) -> impl Iterator<Item = (TrafficSource, Range<CaptureTime>)> {
        let others = self.others.iter().map(|(&source, other)| (source, &other.0.darkness));
        let all = others.chain([(TrafficSource::Port, &self.port.darkness)]);
        all.filter_map(|(source, darkness)| Some((source, darkness.first_frame?..darkness.last_frame)))
    }

    /// The starts of those. Senders that are no longer watched by themselves count as a part of all tunnels.
    pub fn first_frames(&self) -> impl Iterator<Item = (TrafficSource, CaptureTime)> {
        let tunnels = self.others.get(&TrafficSource::Tunnels).filter(|_| self.destinations.are_several);
        let senders = self.were_busy.iter().filter(|source| matches!(source, TrafficSource::Tunnel { .. }));
        let senders = senders.filter_map(move |&sender| Some((sender, tunnels?.0.darkness.first_frame?)));
        self.spans().map(|(source, span)| (source, span.start)).chain(senders)
    }
}

impl Verdict {
    const SOUND: Verdict = Verdict { settled: CaptureTime::MAX, is_dark: false };

    /// Adds what [`Darkness::at`] says of one more source.
    #[inline(always)]
    fn and(
        self,
        (settled, dark): (CaptureTime, Option<Range<CaptureTime>>),
        gaps: &mut Vec<Range<CaptureTime>>,
    ) -> Verdict {
        let is_dark = self.is_dark || dark.is_some();
        gaps.extend(dark);
        Verdict { settled: self.settled.min(settled), is_dark }
    }
}

/// One source's darkness.
struct Watch {
    darkness: Darkness,
    /// What [`Darkness::is_busy`] first said after the last frame. Other sources' later packets must not change that.
    is_busy: Option<bool>,
}

impl Watch {
    fn new(was_busy: bool) -> Watch {
        let mut watch = Watch { darkness: Darkness::new(), is_busy: None };
        watch.set_was_busy(was_busy);
        watch
    }

    fn set_was_busy(&mut self, was_busy: bool) {
        (self.darkness.was_busy, self.is_busy) = (was_busy, None);
    }

    fn handle_frame(
        &mut self,
        time: CaptureTime,
        is_packet: bool,
        activity: &Activity,
    ) -> Option<Range<CaptureTime>> {
        let known = self.is_busy.take();
        self.darkness
            .handle_frame(time, is_packet, |darkness| known.unwrap_or_else(|| darkness.is_busy(activity)))
    }

    #[inline(always)]
    fn pass_frames(&mut self, last: CaptureTime) {
        self.darkness.pass_frames(last);
        self.is_busy = None;
    }

    fn at(&mut self, now: CaptureTime, activity: &Activity) -> (CaptureTime, Option<Range<CaptureTime>>) {
        let is_busy = self.is_busy(activity);
        self.darkness.at(now, || is_busy)
    }

    fn is_busy(&mut self, activity: &Activity) -> bool {
        *self.is_busy.get_or_insert_with(|| self.darkness.is_busy(activity))
    }
}
