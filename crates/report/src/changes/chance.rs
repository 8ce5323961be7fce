//! Decides whether a figure has risen by enough to matter, and by more than chance explains.
//!
//! A figure comes as one [`Sample`] for each block of time. *Evidence* e says that chance gives such a rise with a
//! probability of about exp(-e) at most. Packets are no independent trials, so evidence is weighed by the size of the
//! bursts, and by how much the blocks of the period before differ among themselves. See journal/changes.md.

use std::ops::Range;

use crosstap_timing::{BOOKING_PERIOD, MINUTE};

/// A share matters once its odds have grown so many times...
const SHARE_FACTOR: f64 = 1.5;
/// ...and a round trip once it has.
const ROUND_TRIP_FACTOR: f64 = 1.25;
/// The least rise of a round trip or a delay that matters.
const LEAST_RISE_US: f64 = 5000.0;
/// The share of the connections that lose bears out a rise in loss once its odds have grown so many times.
const WITNESS_FACTOR: f64 = 1.2;
/// Of so many reports on steady traffic, at most about one lists a row.
const REPORTS_PER_FALSE_ROW: f64 = 1000.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Before,
    After,
}

/// What kind of figure it is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Law {
    /// A share of packets or attempts, which matters once it has risen by `least_rise`. Its witness is the share of the
    /// connections that are hit.
    Share { least_rise: f64 },
    /// A mean of connections' round trips. Its witness counts the connections that began.
    RoundTrip,
    /// A link's delay, which includes the offset of two clocks. Its witness is the round trip of what crossed the link.
    Delay,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Ratio {
    pub sum: f64,
    pub count: f64,
    /// Over its blocks, the sum of `sum`² / `count`.
    block_squares: f64,
    blocks: f64,
}

impl Ratio {
    /// One block's.
    pub fn new(sum: f64, count: f64) -> Ratio {
        if count > 0.0 {
            Ratio { sum, count, block_squares: sum * sum / count, blocks: 1.0 }
        } else {
            Ratio::default()
        }
    }

    /// One block's share. Bookings of different minutes can put its `part` outside the `whole`.
    pub fn share(part: f64, whole: f64) -> Ratio {
        Ratio::new(part.min(whole).max(0.0), whole)
    }

    pub fn value(self) -> f64 {
        self.sum / self.count
    }

    fn add(&mut self, other: Ratio) {
        (self.sum, self.count) = (self.sum + other.sum, self.count + other.count);
        (self.block_squares, self.blocks) =
            (self.block_squares + other.block_squares, self.blocks + other.blocks);
    }

    /// The variance of one term that would explain how its blocks differ.
    fn variance(self) -> f64 {
        if self.blocks < 2.0 {
            0.0
        } else {
            (self.block_squares - self.sum * self.value()) / (self.blocks - 1.0)
        }
    }

    /// How many times a share's blocks differ more than independent trials would.
    fn dispersion(self) -> f64 {
        let expected = self.value() * (1.0 - self.value());
        if expected > 0.0 { (self.variance() / expected).max(1.0) } else { 1.0 }
    }
}

/// A figure in one block, or in several.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub figure: Ratio,
    /// See [`Law`].
    pub witness: Ratio,
    /// Of a share: the sum of the squares of its bursts' sizes.
    pub squares: f64,
    /// Of a time: bounds of its terms.
    pub extremes: Option<(f64, f64)>,
    /// The booking periods that it spans. A connection can add a term in each.
    pub bookings: f64,
}

impl Sample {
    /// One block's share of trials that come in no bursts.
    pub fn of_trials((part, whole): (f64, f64)) -> Sample {
        let figure = Ratio::share(part, whole);
        Sample { figure, squares: figure.sum, ..Sample::default() }
    }

    fn add(&mut self, other: &Sample) {
        self.figure.add(other.figure);
        self.witness.add(other.witness);
        (self.squares, self.bookings) = (self.squares + other.squares, self.bookings + other.bookings);
        let both = self.extremes.into_iter().chain(other.extremes);
        self.extremes = both.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
    }

    /// The size of the burst that a lost segment is in, on average.
    fn burst(&self) -> f64 {
        self.squares / self.figure.sum.max(1.0)
    }

    /// The most that its terms can vary, given their mean and their bounds (Bhatia and Davis).
    fn most_variance(&self) -> f64 {
        let mean = self.figure.value();
        self.extremes.map_or(0.0, |(least, most)| (most - mean) * (mean - least))
    }

    /// Delay that several connections show at once is the link's, so each minute of one is then a trial of its own.
    fn independent_delays(&self) -> f64 {
        const SEVERAL: f64 = 3.0;
        let at_once = self.independent_terms(0.0);
        if at_once < SEVERAL { at_once } else { self.figure.count / (MINUTE / BOOKING_PERIOD) as f64 }
    }

    /// How many independent terms its mean is worth. Beyond one for each connection that is known to have `begun`, they
    /// may be of few long ones.
    fn independent_terms(&self, begun: f64) -> f64 {
        let (terms, begun) = (self.figure.count, begun.min(self.figure.count));
        terms * terms / (begun + (terms - begun) * self.bookings.min(terms - begun + 1.0))
    }
}

/// The evidence that a row needs, where so many `figures` are tested in so many `blocks` each.
pub fn needed_evidence(figures: usize, blocks: u64) -> f64 {
    let windows = blocks as f64 * (blocks as f64 + 1.0) / 2.0;
    (figures.max(1) as f64 * windows * REPORTS_PER_FALSE_ROW).ln()
}

/// One figure of one row. It takes the blocks before, and then those after, in order.
#[derive(Clone, Default)]
pub struct Series {
    /// What is usual: the period before, without its `incident`, and without a short `episode` that is well founded.
    pub before: Sample,
    /// The same without any `episode`. That is the change's own start, and not the usual scatter.
    calm: Sample,
    /// The rise in which the period before ends.
    episode: Option<Box<Rise>>,
    /// The worst earlier one, if it is short and well founded. What happened once is not usual.
    incident: Option<Box<Rise>>,
    /// The end of the latest block.
    pub until: u64,
    pub after: Sample,
    run: Option<Box<Run>>,
    /// The best founded of the earlier runs.
    best: Option<Box<Rise>>,
}

/// The latest blocks, for as long as they are above the bar on the whole.
#[derive(Clone)]
struct Run {
    all: Sample,
    /// From its start to where it was furthest above the bar.
    worst: Rise,
}

impl Run {
    fn of(first: Rise) -> Box<Run> {
        Box::new(Run { all: first.sample, worst: first })
    }
}

/// A stretch of time in which a figure was above the bar.
#[derive(Clone, Debug)]
pub struct Rise {
    pub minutes: Range<u64>,
    pub sample: Sample,
    pub evidence: f64,
}

impl Rise {
    /// Whether it stands out by itself, among the blocks of one figure.
    fn is_founded(&self) -> bool {
        self.evidence >= needed_evidence(1, 60)
    }
}

impl Series {
    /// Takes the sample of a block of these `minutes`.
    pub fn add(&mut self, law: Law, (side, minutes): (Side, &Range<u64>), sample: Sample) {
        let sample =
            Sample { bookings: ((minutes.end - minutes.start) * (MINUTE / BOOKING_PERIOD)) as f64, ..sample };
        if sample.figure.count > 0.0 {
            self.until = minutes.end;
        }
        match side {
            _ if sample.figure.count == 0.0 => {}
            Side::Before => self.add_before(law, minutes.clone(), &sample),
            Side::After => self.add_after(law, minutes.clone(), &sample),
        }
    }

    pub fn is_compared(&self) -> bool {
        self.before.figure.count > 0.0 && self.after.figure.count > 0.0
    }

    /// The minute in which a rise began, which may lie in the period before.
    pub fn start_of(&self, rise: &Rise) -> u64 {
        let own =
            self.episode.as_ref().filter(|own| own.is_founded() && own.minutes.end == rise.minutes.start);
        own.map_or(rise.minutes.start, |own| own.minutes.start)
    }

    fn add_before(&mut self, law: Law, minutes: Range<u64>, sample: &Sample) {
        let calm = self.calm;
        let is_unusual = |rise: &Rise| rise.is_founded() && rise.sample.bookings <= calm.bookings;
        if calm.figure.blocks >= 2.0 && law.surplus(&calm, sample) > 0.0 {
            let new = || Rise { minutes: minutes.clone(), sample: Sample::default(), evidence: 0.0 }.into();
            let episode = self.episode.get_or_insert_with(new);
            episode.sample.add(sample);
            (episode.minutes.end, episode.evidence) =
                (minutes.end, law.evidence([&calm; 2], &episode.sample));
        } else {
            let mut ended = self.episode.take();
            let surplus =
                |rise: &Option<Box<Rise>>| rise.as_ref().map_or(0.0, |own| law.surplus(&calm, &own.sample));
            if ended.as_deref().is_some_and(is_unusual) && surplus(&ended) > surplus(&self.incident) {
                std::mem::swap(&mut ended, &mut self.incident);
            }
            ended.iter().for_each(|usual| self.calm.add(&usual.sample));
            self.calm.add(sample);
        }
        self.before = self.calm;
        self.episode.iter().filter(|own| !is_unusual(own)).for_each(|own| self.before.add(&own.sample));
    }

    fn add_after(&mut self, law: Law, minutes: Range<u64>, sample: &Sample) {
        self.after.add(sample);
        if self.before.figure.count == 0.0 {
            return;
        }
        let before = self.before;
        let surplus = |sample: &Sample| law.surplus(&before, sample);
        let alone = (surplus(sample) > 0.0).then(|| Rise {
            minutes: minutes.clone(),
            sample: *sample,
            evidence: self.evidence(law, sample),
        });
        let Some(mut run) = self.run.take() else {
            self.run = alone.map(Run::of);
            return;
        };
        run.all.add(sample);
        let evidence = self.evidence(law, &run.all);
        // A block that says more by itself is the real start, if an earlier rise had passed and may have been chance.
        let is_weak = run.worst.minutes.end < minutes.start && run.worst.evidence < needed_evidence(1, 1);
        let start = alone.filter(|alone| is_weak && alone.evidence > evidence.max(run.worst.evidence));
        if start.is_some() || surplus(&run.all) <= 0.0 {
            if self.best.as_ref().is_none_or(|best| run.worst.evidence > best.evidence) {
                self.best = Some(run.worst.into());
            }
            self.run = start.map(Run::of);
            return;
        }
        if surplus(&run.all) > surplus(&run.worst.sample) {
            // One large burst later on does not undo what the earlier blocks have shown.
            let (minutes, evidence) =
                (run.worst.minutes.start..minutes.end, evidence.max(run.worst.evidence));
            run.worst = Rise { minutes, sample: run.all, evidence };
        }
        self.run = Some(run);
    }

    /// The best founded rise that is large enough to matter.
    pub fn rise(&self) -> Option<&Rise> {
        let rises = self.best.as_deref().into_iter().chain(self.run.iter().map(|run| &run.worst));
        rises.max_by(|one, other| one.evidence.total_cmp(&other.evidence))
    }

    /// The evidence that a share would have had, if it had been higher by `rise` in all the period after, in single losses.
    pub fn evidence_for(&self, rise: f64) -> f64 {
        let count = self.after.figure.count;
        let raised = Ratio::share((self.before.figure.value() + rise) * count, count);
        surprise(self.before.figure, raised) / self.calm.figure.dispersion()
    }

    fn evidence(&self, law: Law, after: &Sample) -> f64 {
        law.evidence([&self.before, &self.calm], after)
    }
}

impl Law {
    /// `calm` gives the scatter of `before`.
    fn evidence(self, [before, calm]: [&Sample; 2], after: &Sample) -> f64 {
        let rise = after.figure.value() - before.figure.value();
        let of_mean = |terms: fn(&Sample) -> f64| {
            let mut both = *before;
            both.add(after);
            // Cut off at the largest term after, the terms before have no higher mean. So an earlier stall hides no rise.
            both.extremes = both.extremes.zip(after.extremes).map(|(both, after)| (both.0, after.1));
            let by_terms =
                both.most_variance().max(after.most_variance()) * (1.0 / terms(before) + 1.0 / terms(after));
            let by_blocks = calm.figure.variance() * (1.0 / before.figure.count + 1.0 / after.figure.count);
            // A mean of few terms is not normal. Hoeffding's bound holds for any number.
            let (least, most) = both.extremes.unwrap_or_default();
            let scaled = |own: &Sample| {
                Ratio::share((own.figure.value() - least) / (most - least) * terms(own), terms(own))
            };
            (rise * rise / (2.0 * by_terms.max(by_blocks))).min(surprise(scaled(before), scaled(after)))
        };
        match self {
            Law::Share { .. } => {
                let burst = calm.figure.dispersion().max(before.burst()).max(after.burst());
                // A few large bursts hide a wide rise among the packets, but not among the connections.
                let is_wider = after.witness.value() > scale_odds(before.witness.value(), WITNESS_FACTOR);
                let of_connections = if is_wider {
                    surprise(before.witness, after.witness) / calm.witness.dispersion()
                } else {
                    0.0
                };
                of_connections.max(surprise(before.figure, after.figure) / burst)
            }
            Law::RoundTrip => of_mean(|sample| sample.independent_terms(sample.witness.count)),
            // A clock that moves changes no round trip.
            Law::Delay if after.witness.value() - before.witness.value() > rise / 2.0 => {
                of_mean(Sample::independent_delays)
            }
            Law::Delay => 0.0,
        }
    }

    /// By how much the sum of `sample` is above the bar, which is the least rise over `usual` that matters.
    fn surplus(self, usual: &Sample, sample: &Sample) -> f64 {
        let usual = usual.figure.value();
        let bar = match self {
            Law::Share { least_rise } => scale_odds(usual, SHARE_FACTOR).max(usual + least_rise),
            Law::RoundTrip => (usual * ROUND_TRIP_FACTOR).max(usual + LEAST_RISE_US),
            Law::Delay => usual + LEAST_RISE_US,
        };
        sample.figure.sum - bar * sample.figure.count
    }
}

fn scale_odds(share: f64, factor: f64) -> f64 {
    share * factor / (1.0 + share * (factor - 1.0))
}

/// The logarithm of how much better two shares explain independent trials than one does.
fn surprise(before: Ratio, after: Ratio) -> f64 {
    let common = (before.sum + after.sum) / (before.count + after.count);
    let term = |seen: f64, expected: f64| if seen > 0.0 { seen * (seen / expected).ln() } else { 0.0 };
    let of = |Ratio { sum, count, .. }| term(sum, count * common) + term(count - sum, count * (1.0 - common));
    of(before) + of(after)
}
