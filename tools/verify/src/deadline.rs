//! How long a record may take. These are the promise's own numbers, and none comes from the system.

use crosstap_timing::{CaptureTime, Micros};

/// From when the slowest tap's watermark passed a packet.
pub const DEADLINE: Micros = Micros::from_secs(30);
/// The idle timeout for which the 30 s are promised.
const PROMISED_IDLE: Micros = Micros::from_secs(18);

/// It is 30 s whatever the system's defaults are, and moves only with an idle timeout that the test orders.
#[derive(Clone, Debug)]
pub struct Deadline {
    /// Each timeout with the capture time from which it holds, in ascending order.
    idle_timeouts: Vec<(CaptureTime, Micros)>,
}

impl Default for Deadline {
    fn default() -> Deadline {
        Deadline { idle_timeouts: vec![(CaptureTime::ZERO, PROMISED_IDLE)] }
    }
}

impl Deadline {
    pub fn order_idle_timeout(&mut self, from: CaptureTime, idle: Micros) {
        self.idle_timeouts.retain(|&(earlier, _)| earlier < from);
        self.idle_timeouts.push((from, idle));
    }

    /// How long after the watermark passed its last packet a record may reach the sink.
    pub fn allowed(&self, last_seen: CaptureTime) -> Micros {
        self.idle(last_seen) + DEADLINE - PROMISED_IDLE
    }

    /// A silence ends a record as soon as it is as long as the timeout of that moment.
    fn idle(&self, last_seen: CaptureTime) -> Micros {
        let ends = self.idle_timeouts.iter().skip(1).map(|&(from, _)| from).chain([CaptureTime::MAX]);
        let closings = self.idle_timeouts.iter().map(|&(from, idle)| from.max(last_seen + idle));
        let (closing, _) =
            closings.zip(ends).find(|(closing, end)| closing <= end).expect("the last has no end");
        closing - last_seen
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::SECOND;

    use super::*;

    #[test]
    fn only_an_ordered_timeout_moves_the_30_s() {
        let mut deadline = Deadline::default();
        assert_eq!(deadline.allowed(CaptureTime::from_secs(500)), 30 * SECOND);
        deadline.order_idle_timeout(CaptureTime::from_secs(100), 40 * SECOND);
        deadline.order_idle_timeout(CaptureTime::from_secs(200), 5 * SECOND);
        let allowed =
            [82, 83, 160, 180, 198].map(|second| deadline.allowed(CaptureTime::from_secs(second)) / SECOND);
        assert_eq!(allowed, [30, 52, 52, 32, 17]);
    }
}
