//! The names that users see in place of numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::OnceLock;

use crosstap_packet::TapId;
use crosstap_record::{Nat, NatId, NatLeg, Record, Taps};
use crosstap_timing::SignedMicros;

use crate::PrefixGroups;
use crate::summary::{NameId, NameTable};

/// Each tap's name and site, by [`TapId`], and the operator's prefix groups.
#[derive(Clone, Debug, Default)]
pub struct Labels {
    taps: Vec<TapLabel>,
    ids: foldhash::HashMap<String, TapId>,
    groups: PrefixGroups,
    /// The groups first, so that a group's index is its id; then taps and sites as they were added.
    names: NameTable,
    /// The numbers of each tap's name and site.
    name_ids: Vec<NameIds>,
    /// The declared NATs, and then those that were found in files.
    nats: NameTable,
    /// For each declared NAT.
    nat_labels: Vec<NatLabel>,
    clock_corrections: BTreeMap<NameId, SignedMicros>,
    /// Each tap's place in the order of the names.
    ranks: OnceLock<Vec<u16>>,
}

#[derive(Clone, Debug)]
struct TapLabel {
    name: String,
    site: String,
    /// The NATs that have it among their inside taps.
    inside_of: Vec<NatId>,
}

/// How a NAT stands to the rows of the summaries.
#[derive(Clone, Debug)]
pub(crate) struct NatLabel {
    pub name: NameId,
    /// Its inside and its outside taps, as far as they are known.
    pub taps: [Vec<TapId>; 2],
    /// The sites that have taps on both its sides. A side without a known tap may be at any.
    pub sites: Vec<NameId>,
    /// The groups that hold any of its inside addresses.
    pub inside_groups: Vec<NameId>,
    /// The autonomous systems that hold addresses of both its sides.
    pub systems: Vec<u32>,
}

/// The ids of a tap's name and of its site's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NameIds {
    pub tap: NameId,
    pub site: NameId,
}

impl Labels {
    /// `taps` holds each tap's name and site, in the order of their ids.
    pub fn new(taps: Vec<(String, String)>, groups: PrefixGroups) -> Labels {
        let mut labels = Labels { groups, ..Labels::default() };
        for name in labels.groups.names() {
            labels.names.id(name);
        }
        for nat in labels.groups.nats().declared() {
            labels.nats.id(&nat.name);
        }
        taps.into_iter().for_each(|(name, site)| labels.add(name, site));
        labels.nat_labels =
            labels.groups.clone().nats().declared().iter().map(|nat| labels.label_nat(nat)).collect();
        labels.find_inside_taps();
        labels
    }

    /// Captures may lack all of a NAT's inside taps. Any tap then stands in, unless another NAT has the same subscribers.
    fn find_inside_taps(&mut self) {
        let nats = self.groups.nats().declared();
        for ((id, nat), label) in (0..).zip(nats).zip(&self.nat_labels) {
            let overlaps = |other: &&Nat| {
                other
                    .inside
                    .iter()
                    .any(|one| nat.inside.iter().any(|own| own.contains(one) || one.contains(own)))
            };
            if label.taps[0].is_empty() && nats.iter().filter(overlaps).count() == 1 {
                self.taps.iter_mut().for_each(|tap| tap.inside_of.push(id));
            }
            label.taps[0].iter().for_each(|&tap| self.taps[usize::from(tap)].inside_of.push(id));
        }
    }

    fn label_nat(&mut self, nat: &Nat) -> NatLabel {
        let taps = [&nat.inside_taps, &nat.outside_taps]
            .map(|names| Vec::from_iter(names.iter().filter_map(|name| self.tap_id(name))));
        let shared = |[inside, outside]: [BTreeSet<u32>; 2]| inside.intersection(&outside).copied().collect();
        let systems = |prefixes| self.groups.systems().map(|all| all.within(prefixes)).unwrap_or_default();
        let sites = |taps: &Vec<TapId>| match taps[..] {
            [] => self.name_ids.iter().map(|ids| ids.site).collect(),
            _ => taps.iter().map(|&tap| self.name_ids(tap).site).collect(),
        };
        NatLabel {
            sites: shared(taps.each_ref().map(sites)),
            inside_groups: Vec::from_iter(self.groups.within(&nat.inside)),
            systems: shared([systems(&nat.inside), systems(&nat.pool)]),
            name: self.names.id(&nat.name),
            taps,
        }
    }

    /// The NAT must be declared.
    #[inline]
    pub(crate) fn nat(&self, nat: NatId) -> &NatLabel {
        &self.nat_labels[usize::from(nat)]
    }

    fn add(&mut self, name: String, site: String) {
        self.ids.insert(name.clone(), self.taps.len() as TapId);
        self.name_ids.push(NameIds { tap: self.names.id(&name), site: self.names.id(&site) });
        self.taps.push(TapLabel { name, site, inside_of: Vec::new() });
        self.ranks.take();
    }

    /// Notes for the summaries that `correction` was taken off the tap's timestamps.
    pub fn set_clock_correction(&mut self, tap: TapId, correction: SignedMicros) {
        self.clock_corrections.insert(self.name_ids(tap).tap, correction);
    }

    pub(crate) fn clock_corrections(&self) -> &BTreeMap<NameId, SignedMicros> {
        &self.clock_corrections
    }

    pub(crate) fn names(&self) -> &NameTable {
        &self.names
    }

    pub(crate) fn name_ids(&self, tap: TapId) -> NameIds {
        self.name_ids[usize::from(tap)]
    }

    pub fn tap_name(&self, tap: TapId) -> &str {
        &self.taps[usize::from(tap)].name
    }

    pub fn site(&self, tap: TapId) -> &str {
        &self.taps[usize::from(tap)].site
    }

    pub fn tap_id(&self, name: &str) -> Option<TapId> {
        self.ids.get(name).copied()
    }

    pub fn tap_count(&self) -> usize {
        self.taps.len()
    }

    pub fn groups(&self) -> &PrefixGroups {
        &self.groups
    }

    pub fn nat_name(&self, nat: NatId) -> &str {
        self.nats.get(nat.into()).expect("the NAT is in the labels")
    }

    pub fn nat_names(&self) -> impl Iterator<Item = &str> {
        (0..).map_while(|id| self.nats.get(id))
    }

    /// The id of the NAT with this name, which is appended if it is new.
    pub(crate) fn find_or_add_nat(&mut self, name: &str) -> Option<NatId> {
        self.nats.id(name).try_into().ok()
    }

    /// Whether any NAT is declared.
    #[inline]
    pub fn has_nats(&self) -> bool {
        !self.nat_labels.is_empty()
    }

    /// Which leg of a declared NAT the record is, if any.
    pub fn leg_of(&self, record: &Record) -> Option<NatLeg> {
        let taps = record.c2s.taps.iter().chain(&record.s2c.taps).copied();
        self.leg([record.client.ip(), record.server.ip()], taps)
    }

    /// The same for a connection with these `ends`, the client first, which these `taps` saw.
    #[inline]
    pub(crate) fn leg(&self, ends: [IpAddr; 2], taps: impl Iterator<Item = TapId>) -> Option<NatLeg> {
        self.groups.nats().leg(ends, taps.flat_map(|tap| &self.taps[usize::from(tap)].inside_of).copied())
    }

    pub fn sorted_by_name(&self, taps: &[TapId]) -> Taps {
        let mut sorted = Taps::from_slice(taps);
        sorted.sort_unstable_by_key(|&tap| self.tap_name(tap));
        sorted
    }

    /// A number for each tap that sorts as its name does.
    pub(crate) fn ranks(&self) -> &[u16] {
        self.ranks.get_or_init(|| {
            let (all, mut ranks) =
                (Vec::from_iter((0..=TapId::MAX).take(self.taps.len())), vec![0; self.taps.len()]);
            self.sorted_by_name(&all)
                .into_iter()
                .zip(0..=u16::MAX)
                .for_each(|(tap, rank)| ranks[usize::from(tap)] = rank);
            ranks
        })
    }

    /// The id of the tap with this name, which is appended, without a site, if it is new.
    pub(crate) fn find_or_add(&mut self, name: &str) -> Option<TapId> {
        if let Some(id) = self.tap_id(name) {
            return Some(id);
        }
        let id = TapId::try_from(self.taps.len()).ok()?;
        self.add(name.to_owned(), String::new());
        Some(id)
    }
}
