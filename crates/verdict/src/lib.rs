//! Lays one connection's packets out as a ladder with a column for each tap, and says what they show to be wrong.
//!
//! A finding needs evidence in the headers. Without it there is none, however likely a cause may be.

mod columns;
mod delays;
mod finding;
mod flow;
mod handshake;
mod ladder;
mod losses;
mod median;
mod rungs;
mod stalls;
#[cfg(test)]
mod tests;
mod windows;

pub use finding::{Finding, Place, Size};
use flow::Flow;
pub use ladder::{Ladder, Pass, Rung, Sighting};

impl Ladder {
    /// Sightings of one tap with one time must come in the order of capture.
    pub fn of(sightings: impl IntoIterator<Item = Sighting>) -> Ladder {
        let mut ladder = columns::arrange(rungs::gather(sightings.into_iter().collect()));
        for is_from_client in [true, false] {
            let flow = Flow::of(&ladder, is_from_client);
            let repeats =
                Vec::from_iter(flow.pieces.iter().flat_map(|piece| &piece.tries[1..]).map(|sent| sent.index));
            losses::lost(&flow).into_iter().for_each(|index| ladder.rungs[index].is_lost = true);
            repeats.into_iter().for_each(|index| ladder.rungs[index].is_repeat = true);
        }
        ladder
    }

    /// What went wrong, the worst first. They hold only if no tap's packets are missing for the ladder's time.
    pub fn findings(&self) -> Vec<Finding> {
        let [up, down] = [true, false].map(|is_from_client| Flow::of(self, is_from_client));
        if let Some(failure) = handshake::failure(&up, &down) {
            return vec![failure];
        }
        let both = [(&down, &up), (&up, &down)];
        let stalls = both.map(|(flow, _)| stalls::longest(flow));
        let mut findings = Vec::from_iter(stalls.iter().flatten().map(|stall| stall.finding));
        findings.extend(delays::slow_server(&up, &down));
        findings.extend(both.into_iter().flat_map(|(flow, back)| windows::findings(flow, back)));
        findings.extend(both.into_iter().flat_map(|(flow, _)| delays::queues(flow)));
        findings.extend(
            both.into_iter()
                .zip(&stalls)
                .flat_map(|((flow, _), stall)| losses::findings(flow, stall.as_ref())),
        );
        findings
    }
}
