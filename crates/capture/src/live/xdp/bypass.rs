//! Finds the frames that reach a port's stack without passing the gate, as those of `tc mirred ingress` do.
//!
//! They show as more arrivals than the gate has passed. But a passed frame may be lost on its way, and must then not
//! stand in for one of them. Some counter tells of every such loss. After it, no frame that is still due is relied on.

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
    /// How many passed frames had not arrived at the last look, and how many of those may be lost.
    due: u64,
    doubtful: u64,
}

/// What a look has found.
#[derive(Debug, PartialEq)]
pub struct Finding {
    /// So many more frames have missed the gate.
    pub missed: u64,
    /// Frames have arrived that either missed it, or were on their way during a loss.
    pub is_doubtful: bool,
}

impl Bypass {
    pub fn new(Tallies { arrived, passed }: Tallies) -> Bypass {
        Bypass {
            missed: arrived.saturating_sub(passed),
            lost: 0,
            earlier_passed: passed,
            looks: 0,
            due: 0,
            doubtful: 0,
        }
    }

    /// The interface has counted a loss since the look before the last.
    pub fn handle_loss(&mut self) {
        self.doubtful = self.due;
    }

    pub fn handle_look(&mut self, Tallies { arrived, passed }: Tallies) -> Finding {
        let explained = arrived - self.missed + self.lost;
        self.due = passed.saturating_sub(explained);
        let is_doubtful = self.due < self.doubtful;
        self.doubtful = self.doubtful.min(self.due);
        self.looks += 1;
        if self.looks == LOOKS {
            let lost = self.earlier_passed.saturating_sub(explained);
            self.lost += lost;
            (self.due, self.doubtful) = (self.due - lost, self.doubtful.saturating_sub(lost));
            (self.earlier_passed, self.looks) = (passed, 0);
        }
        let missed = explained.saturating_sub(passed);
        self.missed += missed;
        Finding { missed, is_doubtful }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_on_their_way_are_no_bypass_and_lost_ones_soon_hide_none() {
        let mut bypass = Bypass::new(Tallies { arrived: 0, passed: 0 });
        let mut look = |arrived, passed| bypass.handle_look(Tallies { arrived, passed }).missed;
        // Each frame takes almost as long as it may.
        let slow = u64::from(LOOKS) - 1;
        assert!((0..2000).all(|turn: u64| look(turn.saturating_sub(slow).min(1000), turn.min(1000)) == 0));
        assert!((0..2 * LOOKS).all(|_| look(1000, 4000) == 0));
        assert_eq!([look(1005, 4000), look(1007, 4002), look(1010, 4002)], [5, 0, 3]);
    }

    #[test]
    fn frames_that_miss_the_gate_just_after_a_loss_behind_it_are_a_gap_and_sound_ones_are_none() {
        // Frames miss the gate at any look until the lost ones are written off, and beyond.
        for bypass_at in 0..3 * u64::from(LOOKS) {
            let mut bypass = Bypass::new(Tallies { arrived: 0, passed: 0 });
            bypass.handle_look(Tallies { arrived: 900, passed: 1000 });
            bypass.handle_loss();
            for look in 0..=bypass_at {
                let (passed, more) = (1000 + 10 * look, u64::from(look == bypass_at));
                let found = bypass.handle_look(Tallies { arrived: passed - 100 + more, passed });
                assert_eq!(found.missed + u64::from(found.is_doubtful), more, "look {look}");
            }
        }
    }
}
