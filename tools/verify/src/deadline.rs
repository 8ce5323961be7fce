//! How long a record may take. These are the promise's own numbers, and none comes from the system.

use crosstap_timing::{CaptureTime, Micros};

/// From when the slowest tap's watermark passed a packet.
pub const DEADLINE_US: Micros = Micros::from_secs(30);
/// The idle timeout for which the 30 s are promised.
const PROMISED_IDLE_US: Micros = Micros::from_secs(18);

/// It is 30 s whatever the system's defaults are, and moves only with an idle timeout that the test orders.
#[derive(Clone, Debug)]
pub struct Deadline {
    /// Each timeout with the capture time from which it holds, in ascending order.
    idle_timeouts_us: Vec<(CaptureTime, Micros)>,
    /// For each order: the time from which it holds, and what that list was before it.
    earlier: Vec<(CaptureTime, Vec<(CaptureTime, Micros)>)>,
}

impl Default for Deadline {
    fn default() -> Deadline {
        Deadline { idle_timeouts_us: vec![(CaptureTime::ZERO, PROMISED_IDLE_US)], earlier: Vec::new() }
    }
}

impl Deadline {
    pub fn order_idle_timeout(&mut self, from_us: CaptureTime, idle_us: Micros) {
        self.earlier.push((from_us, self.idle_timeouts_us.clone()));
        self.idle_timeouts_us.retain(|&(earlier_us, _)| earlier_us < from_us);
        self.idle_timeouts_us.push((from_us, idle_us));
    }

    /// How long after the watermark passed its last packet a record may reach the sink.
    pub fn allowed_us(&self, last_seen_us: CaptureTime) -> Micros {
        self.idle_us(last_seen_us) + DEADLINE_US - PROMISED_IDLE_US
    }

    /// The least that was allowed at any time. An order during a wait holds from where the shards stand, and so
    /// changes the deadlines of records that may have been exported. No shard had a packet from after that point.
    pub(crate) fn least_allowed_us(&self, last_seen_us: CaptureTime) -> Micros {
        let then =
            |timeouts_us: &Vec<_>| Deadline { idle_timeouts_us: timeouts_us.clone(), earlier: Vec::new() };
        let earlier = self.earlier.iter().filter(|(from_us, _)| last_seen_us < *from_us);
        let earlier_us = earlier.map(|(_, timeouts_us)| then(timeouts_us).allowed_us(last_seen_us));
        earlier_us.fold(self.allowed_us(last_seen_us), Ord::min)
    }

    /// A silence ends a record as soon as it is as long as the timeout of that moment.
    fn idle_us(&self, last_seen_us: CaptureTime) -> Micros {
        let ends_us =
            self.idle_timeouts_us.iter().skip(1).map(|&(from_us, _)| from_us).chain([CaptureTime::MAX]);
        let closings_us =
            self.idle_timeouts_us.iter().map(|&(from_us, idle_us)| from_us.max(last_seen_us + idle_us));
        let (closing_us, _) = closings_us
            .zip(ends_us)
            .find(|(closing_us, end_us)| closing_us <= end_us)
            .expect("the last has no end");
        closing_us - last_seen_us
    }
}

#[cfg(test)]
mod tests {
    use crosstap_timing::SECOND;

    use super::*;

    #[test]
    fn only_an_ordered_timeout_moves_the_30_s() {
        let mut deadline = Deadline::default();
        assert_eq!(deadline.allowed_us(CaptureTime::from_secs(500)), 30 * SECOND);
        deadline.order_idle_timeout(CaptureTime::from_secs(100), 40 * SECOND);
        deadline.order_idle_timeout(CaptureTime::from_secs(200), 5 * SECOND);
        let allowed = [82, 83, 160, 180, 198]
            .map(|second| deadline.allowed_us(CaptureTime::from_secs(second)) / SECOND);
        assert_eq!(allowed, [30, 52, 52, 32, 17]);
        let least =
            [83, 160].map(|second| deadline.least_allowed_us(CaptureTime::from_secs(second)) / SECOND);
        assert_eq!(least, [30, 52]);
    }
}
