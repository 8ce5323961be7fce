//! What is known of the order in which a direction passes its taps.

use serde::{Deserialize, Serialize};

/// Which of a list of taps is passed just before which, by their positions in that list. Taps beyond the first
/// [`TapOrder::MOST_TAPS`] have no order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TapOrder(u64);

impl TapOrder {
    const MOST_TAPS: usize = u64::BITS.isqrt() as usize;

    /// `links` are upstream and downstream taps. Those with an end that is not among the `taps` are left out.
    #[inline]
    pub fn among<T: PartialEq>(taps: &[T], links: impl IntoIterator<Item = (T, T)>) -> TapOrder {
        let position = |tap| taps.iter().take(TapOrder::MOST_TAPS).position(|own| *own == tap);
        let bit = |(up, down)| Some(1 << (position(up)? * TapOrder::MOST_TAPS + position(down)?));
        TapOrder(links.into_iter().filter_map(bit).fold(0, |bits, bit: u64| bits | bit))
    }

    /// The upstream and the downstream tap of each link.
    pub fn links<T>(self, taps: &[T]) -> impl Iterator<Item = (&T, &T)> {
        let rests = std::iter::successors(Some(self.0), |bits| Some(bits & bits.wrapping_sub(1)));
        let bits = rests.take_while(|&bits| bits != 0).map(|bits| bits.trailing_zeros() as usize);
        bits.filter_map(|bit| taps.get(bit / TapOrder::MOST_TAPS).zip(taps.get(bit % TapOrder::MOST_TAPS)))
    }
}
