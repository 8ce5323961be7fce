//! Finds the frames that reach a port's stack without passing the gate, as those of `tc mirred ingress` do.
//!
//! They show as more arrivals than the gate has passed. But a passed frame may be lost on its way, and must then not
//! stand in for one of them.

/// A passed frame that has not arrived after so many looks, which mostly take seconds, is lost. Time would also
/// pass while the whole host stands still.
const LOOKS: u32 = 200;

/// The [board's](super::gate::Board::tallies) counts.
#[derive(Clone, Copy)]
pub struct Tallies {
    pub arrived: u64,
    pub passed: u64,
}

pub struct Bypass {
    /// The frames that are known to have missed the gate, and to have been lost behind it.
    missed: u64,
    lost: u64,
    /// What had been passed so many looks ago.
    earlier_passed: u64,
    looks: u32,
}

impl Bypass {
    pub fn new(Tallies { arrived, passed }: Tallies) -> Bypass {
        Bypass { missed: arrived.saturating_sub(passed), lost: 0, earlier_passed: passed, looks: 0 }
    }

    /// Returns how many more frames have missed the gate.
    pub fn handle_look(&mut self, Tallies { arrived, passed }: Tallies) -> u64 {
        let explained = arrived - self.missed + self.lost;
        self.looks += 1;
        if self.looks == LOOKS {
            self.lost += self.earlier_passed.saturating_sub(explained);
            (self.earlier_passed, self.looks) = (passed, 0);
        }
        let more = explained.saturating_sub(passed);
        self.missed += more;
        more
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_on_their_way_are_no_bypass_and_lost_ones_soon_hide_none() {
        let mut bypass = Bypass::new(Tallies { arrived: 0, passed: 0 });
        let mut look = |arrived, passed| bypass.handle_look(Tallies { arrived, passed });
        // Each frame takes almost as long as it may.
        let slow = u64::from(LOOKS) - 1;
        assert!((0..2000).all(|turn: u64| look(turn.saturating_sub(slow).min(1000), turn.min(1000)) == 0));
        assert!((0..2 * LOOKS).all(|_| look(1000, 4000) == 0));
        assert_eq!([look(1005, 4000), look(1007, 4002), look(1010, 4002)], [5, 0, 3]);
    }
}
