//! Tells a mirror that has gone dark from a link that has fallen quiet, by the frames of that one source.
//!
//! Many connections do not all fall silent at once, in mid-flight. A source whose TCP is *cut* like that owes it from
//! then on. While other mirrored frames keep coming, its link is only drained. Once they fail too, it is *dark*, and
//! stays so until TCP is back and stays, or shows that it [missed nothing](Activity::resumption). No other frame ends that.

#[cfg(test)]
mod tests;

use std::ops::Range;

use crosstap_slice::steady::{FEW, PAUSE, STEADY};
use crosstap_slice::{Activity, Grid, WINDOW};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};

/// Connections are a crowd if `FEW` had a packet in the `PAUSE` before the last one, or so many in that second.
const CROWD: usize = 8;
/// One of them must be open, or else the traffic may simply be over. But short connections are often all closed. So it is
/// enough that this many began in the last second, if the traffic has been steady for longer than a burst.
const ARRIVALS: usize = 16;
const LASTING: Micros = Micros::from_secs(20);
/// A source that owes TCP is dark if it shows no frame for this long. Its watermark waits for the answer, so this is
/// as long as a drained link's control frames can be waited for.
pub(crate) const DARK: Micros = Micros::from_secs(3);
/// A shorter silence is darkness if TCP goes on after it, and it is `UNUSUAL` times as long as any pause.
const SHORTEST_DARK: Micros = SECOND;
const UNUSUAL: u64 = 10;
/// A crowd is back once it has gone on for this long without a pause. The watermark waits for that answer too. Thinner
/// traffic must be `LASTING`.
const STAYS: Micros = Micros::from_millis(2500);

const _: () = {
    assert!(!PAUSE.times(UNUSUAL).exceeds(DARK), "darkness is unusual on every steady tap");
    assert!(SHORTEST_DARK.exceeds(PAUSE.times(3)), "connections that all wait for one timeout are not dark");
    assert!(DARK.as_micros() >= STAYS.as_micros() + PAUSE.as_micros(), "no wait is longer than DARK");
};

/// Takes every mirrored frame of a source in time order, and names the times in which it was dark.
pub(crate) struct Darkness {
    state: State,
    pub first_frame: Option<CaptureTime>,
    pub last_frame: CaptureTime,
    /// When its frames began to be steady. A pause in mid-flight does not start that anew.
    steady_from: CaptureTime,
    /// Since then, of those up to `PAUSE`.
    longest_pause: Micros,
    /// What that was when it was cut. Stray frames have pauses of their own.
    usual_pause: Micros,
    /// Since when a crowd may have been there without a pause.
    crowd_from: CaptureTime,
    /// When it was last cut, or came out of a long silence.
    cut_at: CaptureTime,
    /// A silence that was darkness if TCP follows it at once.
    dropout: Option<Range<CaptureTime>>,
    /// Until then, the darkness of a dropout is not told, since the connections may yet show that it hid nothing.
    excusable_until: CaptureTime,
    /// The connections are looked at after every pause, and once in each window, where the fast paths stop anyway.
    next_look: CaptureTime,
    /// From when a crowd first stayed, and whether a long silence lay between the first frame and that.
    first_stay: Option<CaptureTime>,
    has_been_silent: bool,
    /// What [`owes`](Self::owes) first said after the last frame.
    owes: Option<bool>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Sound,
    Cut,
    /// The darkness before this time has been told.
    Dark {
        from: CaptureTime,
    },
}

/// What is known of one source, or of several, once every frame before some time is in.
#[derive(Clone, Copy)]
pub(crate) struct Verdict {
    /// No darkness will turn out to have begun or ended before this time.
    pub settled: CaptureTime,
    pub is_dark: bool,
}

/// The frames that need no judging: those before `until` that come within `pause` of the `last`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Routine {
    pub last: CaptureTime,
    pub pause: Micros,
    pub until: CaptureTime,
}

impl Darkness {
    pub fn new() -> Darkness {
        Darkness {
            state: State::Sound,
            first_frame: None,
            last_frame: CaptureTime::ZERO,
            steady_from: CaptureTime::MAX,
            longest_pause: Micros::ZERO,
            usual_pause: Micros::ZERO,
            crowd_from: CaptureTime::MAX,
            cut_at: CaptureTime::ZERO,
            dropout: None,
            excusable_until: CaptureTime::ZERO,
            next_look: CaptureTime::ZERO,
            first_stay: None,
            has_been_silent: false,
            owes: None,
        }
    }

    /// Says that the source owed TCP when the feed `began`, and whether it `was_dark`. That may be learnt late, so it
    /// returns the darkness that has ended since.
    pub fn inherit(&mut self, began: CaptureTime, was_dark: bool) -> Option<Range<CaptureTime>> {
        let is_late = self.first_frame.is_some_and(|first| first.saturating_since(began) >= DARK);
        let is_dark = was_dark || is_late || self.has_been_silent;
        if let Some(back) = self.first_stay {
            return (is_dark && began < back).then_some(began..back);
        }
        self.state = if is_dark { State::Dark { from: began } } else { State::Cut };
        (self.steady_from, self.cut_at) = (CaptureTime::ZERO, began);
        (self.last_frame, self.owes) = (self.last_frame.max(began), None);
        None
    }

    /// Takes the source for one that never was busy, unless it is sound at this time.
    pub fn forgive(&mut self, now: CaptureTime, activity: &Activity) {
        if self.state != State::Sound || self.verdict(now, || activity).is_dark {
            let Darkness { first_frame, last_frame, first_stay, .. } = *self;
            *self = Darkness {
                first_frame,
                last_frame,
                first_stay,
                steady_from: now.max(last_frame),
                ..Darkness::new()
            };
        }
    }

    #[inline(always)]
    pub fn routine(&self) -> Option<Routine> {
        let routine = Routine { last: self.last_frame, pause: self.longest_pause, until: self.next_look };
        self.dropout.is_none().then_some(routine)
    }

    /// Takes frames up to this time, which all kept to the [`routine`](Self::routine).
    #[inline(always)]
    pub fn pass_frames(&mut self, last: CaptureTime) {
        (self.last_frame, self.owes) = (self.last_frame.max(last), None);
    }

    /// Returns the darkness that this frame ends. `activity` has the source's packets before it.
    #[inline(always)]
    pub fn handle_frame<'a>(
        &mut self,
        time: CaptureTime,
        is_packet: bool,
        activity: impl FnOnce() -> &'a Activity,
    ) -> Option<Range<CaptureTime>> {
        let is_routine = self.routine().is_some_and(|routine| routine.holds(time));
        let dark = if is_routine { None } else { self.judge(time, is_packet, activity()) };
        self.pass_frames(time);
        dark
    }

    /// Says what is known once every frame before `now` is in, and gives any darkness that has gone on since the last call.
    #[inline]
    pub fn at<'a>(
        &mut self,
        now: CaptureTime,
        activity: impl FnOnce() -> &'a Activity,
    ) -> (Verdict, Option<Range<CaptureTime>>) {
        let verdict = self.verdict(now, activity);
        let from = match &mut self.state {
            State::Dark { from } => std::mem::replace(from, verdict.settled.max(*from)),
            _ => self.last_frame,
        };
        (verdict, (verdict.is_dark && from < verdict.settled).then_some(from..verdict.settled))
    }

    #[inline]
    pub fn verdict<'a>(&mut self, now: CaptureTime, activity: impl FnOnce() -> &'a Activity) -> Verdict {
        let silence = now.saturating_since(self.last_frame);
        let (settled, is_dark) = match (self.state, self.dropout.clone()) {
            (State::Dark { from }, _) if now < self.excusable_until => (from, false),
            (State::Dark { .. }, _) => (if silence <= PAUSE { self.crowd_from } else { now }, true),
            (_, Some(dropout)) if now <= dropout.end + PAUSE => (dropout.start, false),
            _ if !self.owes(activity) => (now, false),
            _ if silence < DARK => (self.last_frame, false),
            _ => (now, true),
        };
        Verdict { settled: settled.min(now), is_dark }
    }

    /// A verdict that needs no look at the connections, if the source is in a usual pause.
    #[inline(always)]
    pub fn in_routine(&self, now: CaptureTime) -> Option<Verdict> {
        let is_routine =
            self.state == State::Sound && self.routine().is_some_and(|routine| routine.holds(now));
        is_routine.then_some(Verdict { settled: self.last_frame, is_dark: false })
    }

    /// The darkness that no frame has ended, if no more will come.
    pub fn unended(&self) -> Option<Range<CaptureTime>> {
        let State::Dark { from } = self.state else { return None };
        (from < self.last_frame).then_some(from..self.last_frame)
    }

    /// Whether a silence after the last frame is darkness.
    pub fn owes<'a>(&mut self, activity: impl FnOnce() -> &'a Activity) -> bool {
        let owes = self.owes.unwrap_or_else(|| match self.state {
            State::Dark { .. } => true,
            State::Sound if !self.has_lasted(STEADY, self.last_frame) => false,
            state => match activity() {
                activity if activity.resumption.is_unbroken() => false,
                activity if state == State::Cut => !self.has_thinned(activity),
                activity => self.is_in_flight(&Census::of(activity)),
            },
        });
        *self.owes.insert(owes)
    }

    /// Whether a crowd has been there for long enough to be back.
    pub fn has_crowd(&self, now: CaptureTime) -> bool {
        self.last_frame.saturating_since(self.crowd_from) >= STAYS
            && now.saturating_since(self.last_frame) <= PAUSE
    }

    #[cold]
    fn judge(
        &mut self,
        time: CaptureTime,
        is_packet: bool,
        activity: &Activity,
    ) -> Option<Range<CaptureTime>> {
        let silence = time.saturating_since(self.last_frame);
        let is_first = self.first_frame.is_none();
        self.first_frame.get_or_insert(time);
        if silence <= PAUSE && !is_first {
            self.longest_pause = self.longest_pause.max(silence);
        }
        let mut dark = None;
        if silence > PAUSE || time >= self.next_look {
            self.next_look = Grid::new(WINDOW).step_at(time).end;
            dark = self.look(time, activity);
        }
        if silence > PAUSE {
            self.excusable_until = CaptureTime::ZERO;
        }
        if silence >= DARK {
            self.has_been_silent |= !is_first && self.first_stay.is_none();
            self.cut_at = time;
        }
        match self.state {
            State::Cut if silence >= DARK => self.darken(self.last_frame),
            // A drained link's silences lie between its control frames.
            State::Cut
                if silence >= SHORTEST_DARK.max(UNUSUAL * self.usual_pause)
                    && self.last_frame.saturating_since(Census::of(activity).last_packet) <= PAUSE =>
            {
                self.dropout = Some(self.last_frame..time)
            }
            _ => {}
        }
        self.dropout.take_if(|dropout| time > dropout.end.saturating_add(PAUSE));
        if let Some(dropout) = self.dropout.take_if(|_| is_packet) {
            self.darken(dropout.start);
            if activity.resumption.is_watching() {
                self.excusable_until = dropout.start.saturating_add(DARK + PAUSE);
            }
        }
        dark
    }

    fn darken(&mut self, from: CaptureTime) {
        // A mirror that has failed once needs no proof that its short connections are more than a burst.
        (self.state, self.steady_from) = (State::Dark { from }, CaptureTime::ZERO);
    }

    /// Moves on by what TCP has done up to this time. Returns the darkness that has ended.
    fn look(&mut self, time: CaptureTime, activity: &Activity) -> Option<Range<CaptureTime>> {
        let is_silent = time.saturating_since(self.last_frame) > PAUSE;
        if is_silent && self.state == State::Sound && !self.has_lasted(STEADY, self.last_frame) {
            self.begin_anew(time);
            return None;
        }
        if activity.resumption.is_unbroken() && (is_silent || self.state != State::Sound) {
            self.begin_anew(time);
            let State::Dark { from } = std::mem::replace(&mut self.state, State::Sound) else { return None };
            return (from < self.last_frame && time >= self.excusable_until).then_some(from..self.last_frame);
        }
        let census = Census::of(activity);
        let pause = time.saturating_since(census.last_packet);
        let has_paused = pause > PAUSE;
        // A crowd takes a second to show.
        if has_paused || (time.saturating_since(self.crowd_from) >= SECOND && !census.is_crowd) {
            self.crowd_from = time;
        }
        let has_stayed = time.saturating_since(self.crowd_from) >= STAYS;
        if has_stayed {
            self.first_stay.get_or_insert(self.crowd_from);
        }
        if has_paused && self.is_in_flight(&census) {
            self.cut_at = self.cut_at.max(census.last_packet);
            // A thin crowd's usual pause is no cut, but its traffic still counts as steady.
            if self.state == State::Sound && (census.is_dense || pause >= UNUSUAL * self.longest_pause) {
                (self.state, self.usual_pause) = (State::Cut, self.longest_pause);
            }
            return None;
        }
        let (back, dark) = match self.state {
            State::Sound => (true, None),
            State::Cut => (has_stayed || self.has_thinned(activity), None),
            State::Dark { from } if has_stayed => (true, Some(from..self.crowd_from)),
            State::Dark { from } => {
                let has_lasted = census.last_packet.saturating_since(self.cut_at) >= LASTING
                    && time.saturating_since(census.last_packet) < DARK;
                (has_lasted && self.has_thinned(activity), Some(from..time))
            }
        };
        self.state = if back { State::Sound } else { self.state };
        if back && is_silent {
            self.begin_anew(time);
        }
        dark.filter(|dark| back && !dark.is_empty())
    }

    fn begin_anew(&mut self, time: CaptureTime) {
        (self.steady_from, self.crowd_from, self.longest_pause) = (time, time, Micros::ZERO);
    }

    fn has_lasted(&self, span: Micros, until: CaptureTime) -> bool {
        until.saturating_since(self.steady_from) >= span
    }

    /// Whether a steady crowd was in mid-flight at the last packet, or new connections kept coming.
    fn is_in_flight(&self, census: &Census) -> bool {
        let has_lasted = |span| self.has_lasted(span, census.last_packet);
        has_lasted(STEADY)
            && census.is_crowd
            && (census.has_open || (has_lasted(LASTING) && census.has_arrivals))
    }

    /// Whether real traffic has come since the cut, and is no longer in mid-flight. Stray packets do not go on.
    fn has_thinned(&self, activity: &Activity) -> bool {
        activity.gone_on_since(self.cut_at) >= FEW && !self.is_in_flight(&Census::of(activity))
    }
}

/// A source's connections as its last packet left them.
struct Census {
    last_packet: CaptureTime,
    is_crowd: bool,
    is_dense: bool,
    has_open: bool,
    /// Only if none is open.
    has_arrivals: bool,
}

impl Census {
    fn of(activity: &Activity) -> Census {
        let last_packet = activity.resumption.newest;
        let since = move |span| last_packet.saturating_sub(span).max(CaptureTime::ZERO + MICROSECOND);
        let within = |span: Micros| activity.connections().filter(move |&(last, _)| last >= since(span));
        // A busy source has enough among its first few places.
        let in_pause = within(PAUSE).take(2 * FEW).count();
        // Many a SYN goes unanswered, so it takes several to be in flight.
        let open = activity
            .connections()
            .zip(activity.starts())
            .filter(|&((last, is_closed), _)| last >= since(PAUSE) && !is_closed);
        let has_open = open.enumerate().any(|(earlier, ((last, _), syn))| last > syn || earlier + 1 >= FEW);
        Census {
            last_packet,
            is_crowd: in_pause >= FEW || within(SECOND).count() >= CROWD,
            is_dense: in_pause >= 2 * FEW,
            has_open,
            has_arrivals: !has_open
                && activity.starts().filter(|&time| time >= since(SECOND)).count() >= ARRIVALS,
        }
    }
}

impl Routine {
    #[inline(always)]
    pub fn holds(self, time: CaptureTime) -> bool {
        time <= self.last.wrapping_add(self.pause) && time < self.until
    }
}

impl Verdict {
    pub const SOUND: Verdict = Verdict { settled: CaptureTime::MAX, is_dark: false };

    /// Adds what [`Darkness::at`] says of one more source.
    #[inline(always)]
    pub fn and(
        self,
        (other, dark): (Verdict, Option<Range<CaptureTime>>),
        gaps: &mut Vec<Range<CaptureTime>>,
    ) -> Verdict {
        gaps.extend(dark);
        Verdict { settled: self.settled.min(other.settled), is_dark: self.is_dark || other.is_dark }
    }
}
