//! Works out a NAT's two links from the sums of its legs.
//!
//! As between any two taps, a segment that is lost and sent again is a repeat only upstream of the loss. So the NAT has
//! lost the repeats that entered it, less those that left it.

use std::collections::BTreeMap;

use crosstap_record::Leg;

use super::sums::Way;
use super::{INBOUND, MIRROR_FACTOR, NatSums, NatTap, OUTBOUND, Unpaired};
use crate::summary::{Count, NO_NAME, NameId, Summary, is_much};

/// A tap that is nearest for under this fraction of another's packets has only seen what died on its way to the NAT.
const NEAREST_SHARE: i64 = 20;

/// What is left of more than this says nothing of the whole.
const MOST_UNSEEN: f64 = 0.1;

/// One way through a NAT.
#[derive(Clone, Debug)]
pub struct NatLink {
    pub nat: String,
    pub is_outbound: bool,
    /// The upstream and the downstream end: the taps nearest to the NAT, joined by `+`. Empty for a side without taps.
    pub ends: [String; 2],
    pub packets: u64,
    pub segments: u64,
    pub lost: Option<i64>,
    /// About how many SYNs entered it, if they are subscribers'.
    pub syns: u64,
    pub dropped_syns: Option<i64>,
    /// Why a figure is unknown.
    pub doubt: Option<NatDoubt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NatDoubt {
    Lacks(Unpaired),
    /// Taps or shards have missed so many packets that the difference may be theirs.
    MissedPackets,
}

impl Summary {
    /// Each NAT's outbound and inbound link.
    pub fn nat_links(&self) -> Vec<NatLink> {
        self.tables.nats.rows().iter().flat_map(|((nat, _), sums)| self.links_of(*nat, sums)).collect()
    }

    /// What the links that have lost anything have lost, NATs too, by the names of their ends.
    pub fn link_losses(&self) -> BTreeMap<[String; 2], i64> {
        let rows = self.tables.links.rows().iter().filter(|(_, link)| link.lost.0 != 0);
        let name = |tap| self.names.get(tap).unwrap_or_default().to_owned();
        let mut losses =
            BTreeMap::from_iter(rows.map(|((up, down), link)| ([name(*up), name(*down)], link.lost.0)));
        for link in self.nat_links() {
            let sum = losses.entry(link.ends).or_default();
            *sum = sum.saturating_add(link.lost.unwrap_or(0));
        }
        losses.retain(|_, lost| *lost > 0);
        losses
    }

    fn links_of(&self, nat: NameId, sums: &NatSums) -> [NatLink; 2] {
        let rows = self.tables.nat_taps.rows().iter().filter(|((own, _), _)| *own == nat);
        let taps = Vec::from_iter(rows.map(|((_, tap), role)| (*tap, role)));
        let is_missing = |tap| {
            self.tables
                .absences
                .get((tap, NO_NAME))
                .is_some_and(|own| own.lacking_seconds() != 0 || own.is_late)
        };
        let ends = [Leg::Inside, Leg::Outside].map(|leg| nearest(&taps, leg, is_missing));
        let names = ends.each_ref().map(|taps| {
            let mut names = Vec::from_iter(taps.iter().filter_map(|&tap| self.names.get(tap)));
            names.sort_unstable();
            names.join("+")
        });
        let declared = taps.iter().filter(|(_, role)| role.is_declared.contains(&true)).map(|(tap, _)| tap);
        let lacks_tap = declared.chain(ends.iter().flatten()).any(|&tap| is_missing(tap));
        let mirrors = ends.iter().flatten().filter_map(|&tap| self.tables.missed_bytes.get((tap, NO_NAME)));
        let missed_bytes = mirrors.fold(0, |sum: u64, bytes| sum.saturating_add(bytes.get()));

        let bytes = sums.ways[0][OUTBOUND].bytes.get().saturating_add(sums.ways[1][INBOUND].bytes.get());
        let connections = sums.established.get().div_ceil(2);
        let lacking = sums.balance.lacking(connections, bytes);
        let unpaired = ratio(sums.balance.unpaired.0.unsigned_abs().saturating_sub(1), connections);
        [OUTBOUND, INBOUND].map(|way| {
            let [up, down] = [way, 1 - way].map(|leg| &sums.ways[leg][way]);
            let blind = |leg: usize| {
                ratio(sums.balance.blind_packets[leg][way].get(), sums.ways[leg][1 - way].all_packets.get())
            };
            let unseen = match self.tables.pauses.has_spans() {
                true => 1.0,
                false => {
                    unpaired
                        + ratio(sums.balance.surplus_bytes[way].get(), down.bytes.get())
                        + blind(0).max(blind(1))
                        + up.unseen(lacks_tap)
                        + down.unseen(lacks_tap)
                }
            };
            let mirrored = ratio(up.gap_bytes.get().saturating_add(down.gap_bytes.get()), up.bytes.get())
                + ratio(missed_bytes, bytes);
            let known = |entered: i64, left: i64, missed: f64| {
                let (lost, doubted) =
                    (entered.saturating_sub(left), (entered.max(left) as f64 * missed).round() as u64);
                let is_sound = lacking.is_none() && unseen < MOST_UNSEEN && (lost >= 0 || missed == 0.0);
                (is_sound && !is_much(doubted, lost.max(0).cast_unsigned())).then_some(lost)
            };
            let [entered, left] = [up, down].map(|own| own.repeats.0.saturating_sub(own.syn_repeats.0));
            let lost = known(
                entered.saturating_sub(up.lost_between_taps.0),
                left,
                unseen + MIRROR_FACTOR * mirrored,
            );
            let [entered, left] = [up, down].map(|own| own.failed_syns.0.saturating_add(own.syn_repeats.0));
            let dropped_syns = known(entered, left, unseen + mirrored);
            NatLink {
                nat: self.names.get(nat).unwrap_or_default().to_owned(),
                is_outbound: way == OUTBOUND,
                ends: [way, 1 - way].map(|leg| names[leg].clone()),
                packets: up.packets.get(),
                segments: up.segments.get(),
                lost,
                syns: connections.saturating_add_signed(entered),
                dropped_syns,
                doubt: lost
                    .and(dropped_syns)
                    .is_none()
                    .then(|| lacking.map_or(NatDoubt::MissedPackets, NatDoubt::Lacks)),
            }
        })
    }
}

impl Way {
    /// The share of its packets whose loss may be in no sum.
    fn unseen(&self, lacks_tap: bool) -> f64 {
        let partial = if lacks_tap { self.partial_packets } else { Count(0) };
        ratio(self.unjudged_packets.get().saturating_add(partial.get()), self.all_packets.get())
    }
}

fn ratio(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

/// The taps that end a NAT's link on one side: the declared ones, unless the traffic shows others to be nearer. A tap that
/// is idle or missing keeps its place, so that the link keeps its name.
fn nearest(taps: &[(NameId, &NatTap)], leg: Leg, is_missing: impl Fn(NameId) -> bool) -> Vec<NameId> {
    let (weight, is_declared) =
        (|role: &NatTap| role.nearest[leg as usize].0, |role: &NatTap| role.is_declared[leg as usize]);
    let most = taps.iter().map(|(_, role)| weight(role)).max().unwrap_or(0);
    let trusts_traffic = most > 0 && !taps.iter().any(|&(tap, role)| is_declared(role) && is_missing(tap));
    let is_end = |role: &NatTap| match is_declared(role) {
        true => !trusts_traffic || weight(role) >= 0,
        false => trusts_traffic && weight(role) > most / NEAREST_SHARE,
    };
    taps.iter().filter(|(_, role)| is_end(role)).map(|(tap, _)| *tap).collect()
}
