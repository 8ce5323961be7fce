//! Builds a report's rows of links, and the columns that name dead links. A link is two taps in series.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crosstap_export::summary::{Count, LinkStats, NO_NAME, NameId, RowKey, Scope};
use crosstap_timing::CaptureTime;

use crate::dead_links::DeadLink;
use crate::measures::{Cells, count, is_much, percent};
use crate::neighbours::is_sampled;
use crate::text::Value;
use crate::view::View;
use crate::{By, ReportKind};

/// How many dead links get a note.
const DEAD_LINKS_NOTED: usize = 10;
/// Stamps in whole microseconds can put two equal delays this far apart.
const ROUNDING_US: i32 = 2;
/// By chance, a mirror can misplace this many times the loss that is expected of it.
const CHANCE_FACTOR: u64 = 3;

impl<'a> View<'a> {
    /// The link's name, as `--link` takes it.
    pub fn link_name(self, key: RowKey) -> String {
        self.names(key).map(Option::unwrap_or_default).join(">")
    }

    /// The links that pass the filters. Other pairs of taps are in the table only for their clocks.
    pub fn links(self) -> impl Iterator<Item = &'a (RowKey, LinkStats)> {
        self.summary.tables.links.rows().iter().filter(move |&&(key @ (up, down), ref link)| {
            (self.link_packets(key, link) != Some(0) || may_have_lost(link) || self.may_have_dropped(key))
                && !self.false_links.contains(key)
                && (self.is_wanted_tap(up) || self.is_wanted_tap(down))
                && self.query.link.as_ref().is_none_or(|name| *name == self.link_name(key))
        })
    }

    /// Whether it is a NAT that may have dropped anything.
    fn may_have_dropped(self, key: RowKey) -> bool {
        self.nats.between(self.names(key)).any(|nat| nat.dropped_syns != Some(0) || nat.lost.is_none())
    }

    fn link_packets(self, key: RowKey, link: &LinkStats) -> Option<u64> {
        self.entered(key, link, |link| [link.packets, link.guessed_packets])
    }

    /// How many entered a link, where `counts` gives a row's number of them, and how many of those are guessed. Where
    /// nothing else says which way a direction went, it is booked in the order of the taps' clocks. That is right only if
    /// they give the opposite way a positive delay too.
    fn entered(
        self,
        (up, down): RowKey,
        link: &LinkStats,
        counts: fn(&LinkStats) -> [Count; 2],
    ) -> Option<u64> {
        if is_much(self.false_links.strays((up, down)).packets, link.packets.get()) {
            return None;
        }
        let all = |link| counts(link)[0].get();
        let none = LinkStats::default();
        let opposite = self.summary.tables.links.get((down, up)).unwrap_or(&none);
        // Those of `to` that are booked on `from`. Only their delays tell them from any that `from` has of its own.
        let misplaced = |from: &LinkStats, to: &LinkStats| {
            let guessed = counts(from)[1].get();
            // The clocks' offset is in every delay. So one of the other way's, taken for this way's, seems shorter than
            // any true one by the round trip between the taps.
            let is_of = |way: &LinkStats, least_us: Option<i32>| {
                least_us
                    .zip(way.least_known_delay_us)
                    .is_some_and(|(least, known)| least >= known.saturating_sub(ROUNDING_US))
            };
            let (min, max) = from.delay_extremes_us.unzip();
            match delay_mean_us(to) {
                Some(0..) => Some(0),
                Some(_) if is_of(to, max.map(i32::saturating_neg)) => Some(guessed),
                None if is_of(from, min) => Some(0),
                _ => (!is_much(guessed, all(link))).then_some(0),
            }
        };
        // A way that no packet is known to have taken is no link.
        let gained = if link.delay_us.terms.0 == 0 { 0 } else { misplaced(opposite, link)? };
        Some(all(link) + gained - misplaced(link, opposite)?)
    }

    /// The links that lost segments, worst first.
    pub fn lossy_links(self) -> Vec<&'a (RowKey, LinkStats)> {
        let has_lost = |&&(key, ref link): &&(RowKey, LinkStats)| {
            let [gained, _] = self.shifted_by_mirrors(key, link);
            link.lost.get() > gained.saturating_mul(CHANCE_FACTOR) && !is_sampled(link)
        };
        let mut links: Vec<_> = self.links().filter(has_lost).collect();
        links.sort_by_key(|(key, link)| (Reverse(link.lost.get()), self.names(*key)));
        links
    }

    /// The worst first, and of those the ones that are still dead. The loss report leaves out links that lost
    /// nothing, unless one was asked for by name.
    pub fn link_rows(self) -> Vec<Cells> {
        let lists_all = self.query.link.is_some() || self.kind != ReportKind::Loss;
        let listed = self.links().filter(|(key, link)| {
            lists_all
                || may_have_lost(link)
                || self.may_have_dropped(*key)
                || self.false_links.strays(*key).lost > 0
        });
        let mut links: BTreeMap<_, _> = listed.map(|row| (self.names(row.0), Some(row))).collect();
        for dead in self.dead_links.iter().filter(|_| self.kind.has_loss()) {
            let ends = [Some(&*dead.up), Some(&*dead.down)];
            links.entry(ends).or_insert_with(|| self.links().find(|row| self.names(row.0) == ends));
        }
        let mut links: Vec<_> = links.into_iter().collect();
        links.sort_by_key(|&(ends, row)| {
            let link = row.map(|(_, link)| link);
            Reverse(match self.kind {
                ReportKind::Rtt => (false, link.and_then(delay_mean_us)),
                _ => (
                    self.latest_spell(ends).is_some_and(|dead| dead.until.is_none()),
                    link.map(|link| link.lost.0),
                ),
            })
        });
        links.into_iter().map(|(ends, row)| self.link_row(ends, row)).collect()
    }

    pub fn link_row(self, ends: [Option<&str>; 2], row: Option<&(RowKey, LinkStats)>) -> Cells {
        let [up, down] = ends.map(|tap| tap.map_or(Value::Null, |tap| Value::Text(tap.to_owned())));
        let names = vec![("upstream_tap", up), ("downstream_tap", down)];
        let spell = self.spell_cells(self.latest_spell(ends));
        [names, self.link_measures(row), spell, self.missing.cells(), self.last_link_cells(row)].concat()
    }

    /// A link's figures. Without its row, as in a minute in which one of its taps was missing, all are unknown.
    pub fn link_measures(self, row: Option<&(RowKey, LinkStats)>) -> Cells {
        let link = row.map(|(_, link)| link);
        let known =
            |value: fn(&LinkStats) -> Option<i64>| link.and_then(value).map_or(Value::Null, Value::Number);
        let packets =
            row.filter(|(_, link)| !link.has_version_1).and_then(|(key, link)| self.link_packets(*key, link));
        let packets_cell = ("packets", packets.map_or(Value::Null, count));
        let delays = || {
            vec![
                ("delay_min_us", known(|link| Some(link.delay_extremes_us?.0.into()))),
                ("delay_mean_us", known(delay_mean_us)),
                ("delay_max_us", known(|link| Some(link.delay_extremes_us?.1.into()))),
                ("rtt_min_us", known(|link| Some(link.rtt_extremes_us?.0.into()))),
                ("rtt_mean_us", known(|link| link.rtt_us.get()?.try_into().ok())),
                ("rtt_max_us", known(|link| Some(link.rtt_extremes_us?.1.into()))),
            ]
        };
        if self.kind == ReportKind::Rtt {
            return [vec![packets_cell], delays()].concat();
        }
        let segments = self.link_segments(row);
        // Around a line or a route change, a loss and its segment can be booked apart.
        let knows_loss = row.is_some_and(|(key, link)| self.knows_loss(*key, link));
        let lost =
            link.filter(|_| knows_loss).zip(segments).map(|(link, segments)| link.lost.get().min(segments));
        let is_doubted = |&(key, _): &(RowKey, _)| {
            self.doubted_links.iter().any(|dead| dead.name() == self.link_name(key))
        };
        let lost = lost.filter(|_| !row.is_some_and(is_doubted));
        let upstream =
            row.and_then(|((up, _), _)| self.summary.tables.aggregates(Scope::Tap).get((*up, NO_NAME)));
        let lost = lost.filter(|_| !upstream.is_some_and(|tap| tap.traffic.has_merged_frames()));
        let lost = lost
            .filter(|_| !link.is_some_and(|link| is_much(link.left_out_packets.get(), link.packets.get())));
        let known_loss = |value| if knows_loss { known(value) } else { Value::Null };
        let has_lossy_nat =
            row.is_some_and(|(key, _)| self.nats.between(self.names(*key)).any(|nat| nat.lost != Some(0)));
        let losses = vec![
            ("lost_between_taps", known_loss(|link| Some(link.lost.0))),
            (
                "directions",
                if has_lossy_nat {
                    Value::Null
                } else {
                    known_loss(|link| Some(link.lossy_directions.0.max(0)))
                },
            ),
            packets_cell,
            ("lost_pct", percent(lost, segments.unwrap_or(0))),
        ];
        if self.kind == ReportKind::Links { [losses, delays()].concat() } else { losses }
    }

    fn knows_loss(self, key: RowKey, link: &LinkStats) -> bool {
        let maybe_lost = link.doubts.maybe_lost.get().saturating_add(self.false_links.strays(key).lost);
        let is_misplaced = is_sampled(link) && link.lost.get() > 0;
        let doubted = self.shifted_by_mirrors(key, link).into_iter().fold(maybe_lost, u64::saturating_add);
        !is_misplaced && !is_much(doubted, link.lost.get()) && self.knows_nats_loss(key)
    }

    fn knows_nats_loss(self, key: RowKey) -> bool {
        self.nats.between(self.names(key)).all(|nat| nat.lost.is_some())
    }

    /// About how much loss the mirrors at a link's ends have moved onto it, and off it to the link before.
    fn shifted_by_mirrors(self, (up, down): RowKey, link: &LinkStats) -> [u64; 2] {
        let lost_on = |is_wanted: &dyn Fn(RowKey) -> bool| {
            let rows = self.summary.tables.links.rows().iter().filter(|(key, _)| is_wanted(*key));
            rows.fold(0, |sum: u64, (_, own)| sum.saturating_add(own.lost.get()))
        };
        let gained =
            self.shifted_at(down, || [link.lost.get(), lost_on(&|key| key.0 == down && key.1 != up)]);
        let given = self.shifted_at(up, || [lost_on(&|key| key.1 == up && key.0 != down), link.lost.get()]);
        [gained, given]
    }

    /// A segment that is lost behind a tap seems lost before it if the mirror misses either of its two transmissions.
    /// `losses` gives what is booked before the tap and behind it.
    fn shifted_at(self, tap: NameId, losses: impl Fn() -> [u64; 2]) -> u64 {
        let (tables, key) = (&self.summary.tables, (tap, NO_NAME));
        let Some(missed) = tables.missed_bytes.get(key).map(|bytes| bytes.get()).filter(|&bytes| bytes > 0)
        else {
            return 0;
        };
        let passed = tables.aggregates(Scope::Tap).get(key).and_then(|own| own.traffic.sum("bytes"));
        let ([before, behind], either) = (losses(), missed.saturating_mul(2));
        let both_shown = passed.unwrap_or(0).saturating_sub(either).max(1);
        behind.saturating_mul(either).div_ceil(both_shown).min(before)
    }

    pub fn unordered_taps_note(self) -> Option<String> {
        let taps = self.false_links.unordered_taps();
        let mut names = Vec::from_iter(taps.iter().filter_map(|&tap| self.name(tap)));
        names.sort_unstable();
        taps.iter().any(|&tap| self.is_wanted_tap(tap)).then(|| {
            format!(
                "No TTL orders the taps {}, and their stamps contradict each other. So links among them are not listed, \
                 and their loss is only in the totals.",
                names.join(", ")
            )
        })
    }

    /// The packets whose loss would show. Before version 4, all packets stand in for them.
    fn link_segments(self, row: Option<&(RowKey, LinkStats)>) -> Option<u64> {
        let (key, link) = row.filter(|(_, link)| !link.has_version_1)?;
        self.entered(*key, link, |link| [link.segments.all, link.segments.guessed])
    }

    /// The columns that end a link's row.
    pub fn last_link_cells(self, row: Option<&(RowKey, LinkStats)>) -> Cells {
        let segments = self.link_segments(row.filter(|(_, link)| !link.segments.has_acks));
        Vec::from_iter(self.kind.has_loss().then(|| ("segments", segments.map_or(Value::Null, count))))
    }

    /// What a row that is no link's says of dead links, if it is of one `tap` or of all. With `--link`, the
    /// row is that link's.
    pub fn dead_link_cells(self, tap: Option<&str>) -> Cells {
        if self.query.link.is_some() {
            return self.spell_cells(self.dead_links.last());
        }
        if self.kind != ReportKind::Loss
            || !(matches!(self.by, By::Total | By::Tap) || self.by.unit().is_some())
            || self.query.names_addresses()
        {
            return Vec::new();
        }
        let is_own = |dead: &&DeadLink| tap.is_none_or(|tap| dead.up == tap || dead.down == tap);
        let mut names: Vec<_> = self.dead_links.iter().filter(is_own).map(DeadLink::name).collect();
        names.sort();
        names.dedup();
        vec![("dead_links", Value::List(names))]
    }

    /// Sentences about dead links. Those that are still dead come first, and then the latest.
    pub fn dead_link_notes(self) -> Vec<String> {
        let mut links: Vec<_> = self.dead_links.iter().collect();
        links.sort_by_key(|dead| (dead.until.is_some(), Reverse(dead.since)));
        let mut notes: Vec<_> = links.iter().take(DEAD_LINKS_NOTED).map(|dead| dead.note()).collect();
        if let more @ 1.. = links.len() - notes.len() {
            notes.push(format!("Links were dead {more} more times: see `crosstap report loss --by link`."));
        }
        notes.extend(self.doubted_links.iter().rev().take(DEAD_LINKS_NOTED).map(DeadLink::doubtful_note));
        notes
    }

    fn latest_spell(self, ends: [Option<&str>; 2]) -> Option<&'a DeadLink> {
        self.dead_links.iter().rfind(|dead| [Some(&*dead.up), Some(&*dead.down)] == ends)
    }

    fn spell_cells(self, dead: Option<&DeadLink>) -> Cells {
        let time = |instant: Option<CaptureTime>| instant.map_or(Value::Null, Value::Time);
        match self.kind {
            ReportKind::Loss | ReportKind::Links => vec![
                ("dead_since", time(dead.map(|dead| dead.since))),
                ("dead_until", time(dead.and_then(|dead| dead.until))),
            ],
            _ => Vec::new(),
        }
    }
}

fn may_have_lost(link: &LinkStats) -> bool {
    link.lost.get() > 0 || link.doubts.maybe_lost.get() > 0
}

fn delay_mean_us(link: &LinkStats) -> Option<i64> {
    link.delay_us.sum.0.checked_div(link.delay_us.terms.0)
}
