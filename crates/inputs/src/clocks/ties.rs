//! Which taps' clocks could be compared, directly or through others.

use crosstap_clocks::far::{Comparison, Comparisons};

pub struct Ties {
    pub comparisons: Comparisons,
    /// For each tap, the first that it is tied to.
    roots: Vec<usize>,
}

impl Ties {
    pub fn new(taps: usize, comparisons: Comparisons) -> Ties {
        let mut roots = Vec::from_iter(0..taps);
        for (&(a, b), _) in comparisons.iter().filter(|(_, own)| **own != Comparison::Conflict) {
            let (kept, joined) = (roots[a].min(roots[b]), roots[a].max(roots[b]));
            if kept != joined {
                roots.iter_mut().filter(|root| **root == joined).for_each(|root| *root = kept);
            }
        }
        Ties { comparisons, roots }
    }

    /// Adds those of further comparisons that are of taps which it has not tied.
    pub fn tied_by(self, mut further: Comparisons) -> Ties {
        further.retain(|&(a, b), _| self.roots[a] != self.roots[b]);
        further.extend(self.comparisons);
        Ties::new(self.roots.len(), further)
    }

    /// The taps that share traffic with `tap`.
    pub fn neighbours(&self, tap: usize) -> impl Iterator<Item = usize> {
        let pairs = self.comparisons.keys().filter(move |&&(a, b)| a == tap || b == tap);
        pairs.map(move |&(a, b)| a + b - tap)
    }

    pub fn is_connected(&self) -> bool {
        self.roots.iter().all(|&root| root == 0)
    }

    pub fn agrees(&self) -> bool {
        self.comparisons.values().all(|comparison| matches!(comparison, Comparison::Close { .. }))
    }
}
