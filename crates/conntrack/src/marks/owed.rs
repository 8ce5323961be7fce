//! *Owed* time: what a tracker has passed without some tap's packets, which may still come late.
//!
//! Nothing says whose those packets are, so every record that closes meanwhile has the reason `tap_behind`.

use crosstap_packet::TapId;
use crosstap_record::Taps;
use crosstap_timing::{CaptureTime, Micros};

use crate::bytes::{put, put_times, take, take_times};

/// A tap that has not seen a connection is expected to show its first packet this soon after another tap's last: a copy,
/// or an answer.
const ANSWERED_WITHIN: Micros = Micros::from_secs(3);

#[derive(Default)]
pub(crate) struct OwedTime {
    /// Each tap with where its owed time begins, in the taps' order.
    debts: Vec<(TapId, CaptureTime)>,
    /// The earliest of those times, and the latest.
    starts: Option<(CaptureTime, CaptureTime)>,
    /// The gaps that [`with_gaps`](Self::with_gaps) was last given, and its answer.
    cached: Option<[Taps; 2]>,
}

impl OwedTime {
    pub fn of(mut debts: Vec<(TapId, CaptureTime)>) -> OwedTime {
        debts.sort_unstable();
        let times = || debts.iter().map(|&(_, from)| from);
        OwedTime { starts: times().min().zip(times().max()), debts, cached: None }
    }

    /// Where the earliest debt begins.
    #[inline(always)]
    pub fn start(&self) -> Option<CaptureTime> {
        self.starts.map(|(earliest, _)| earliest)
    }

    #[inline]
    pub fn of_tap(&self, tap: TapId) -> Option<CaptureTime> {
        self.debts.binary_search_by_key(&tap, |&(tap, _)| tap).ok().map(|at| self.debts[at].1)
    }

    /// The taps that owe time before `end`, each with where that begins.
    pub fn before(&self, end: CaptureTime) -> impl Iterator<Item = (TapId, CaptureTime)> {
        self.debts.iter().copied().filter(move |&(_, from)| from < end)
    }

    /// Whether all of them do.
    #[inline]
    pub fn are_all_before(&self, end: CaptureTime) -> bool {
        self.starts.is_none_or(|(_, latest)| latest < end)
    }

    /// Whether a connection that these `taps` saw until `last_seen` is likely to have late packets.
    #[inline]
    pub fn concerns(&self, mut taps: impl Iterator<Item = TapId>, last_seen: CaptureTime) -> bool {
        self.start().is_some_and(|start| {
            last_seen.saturating_add(ANSWERED_WITHIN) >= start || taps.any(|tap| self.of_tap(tap).is_some())
        })
    }

    /// All taps that owe time or are among the sorted `gaps`.
    #[inline]
    pub fn with_gaps(&mut self, gaps: &[TapId]) -> &[TapId] {
        self.cached.take_if(|[known, _]| known[..] != *gaps);
        let all = || super::joined(gaps, self.debts.iter().map(|&(tap, _)| tap)).into();
        &self.cached.get_or_insert_with(|| [gaps.into(), all()])[1]
    }

    pub fn stored_bytes(&self) -> usize {
        size_of::<u64>() + size_of_val(&self.debts[..])
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        put(out, [self.debts.len() as u64]);
        for &(tap, from) in &self.debts {
            put(out, [tap.into()]);
            put_times(out, [from]);
        }
    }

    pub fn take(input: &mut &[u8]) -> Option<OwedTime> {
        let [count] = take(input)?;
        let debt = |_| Some((take::<1>(input)?[0].try_into().ok()?, take_times::<1>(input)?[0]));
        (0..count).map(debt).collect::<Option<_>>().map(OwedTime::of)
    }
}
