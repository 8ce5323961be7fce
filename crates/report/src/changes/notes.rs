//! The sentences that say what was compared, and what could not be.

use std::collections::BTreeSet;

use crosstap_export::layout::minutes_text;

use super::comparison::Comparison;
use super::figures::Subject;
use crate::measures::is_much;

/// How many rows a note names.
const NAMED: usize = 5;

/// The rows of which the table cannot speak.
#[derive(Default)]
pub struct Open {
    /// They look worse, but a tap was away.
    pub hidden: BTreeSet<Subject>,
    pub unknown: BTreeSet<Subject>,
    pub new: BTreeSet<Subject>,
    pub gone: BTreeSet<Subject>,
    pub thin: BTreeSet<Subject>,
    pub compared: usize,
    pub by_chance: usize,
}

pub fn notes(comparison: &Comparison, open: Open) -> Vec<String> {
    let periods = [&comparison.periods.before, &comparison.periods.after];
    let [before, after] = periods
        .map(|own| if own.is_empty() { "the time before 1970".into() } else { minutes_text(own.clone()) });
    let names = [("The earlier period", &before), ("The range", &after)];
    let lacking = Vec::from_iter(comparison.coverage.iter().zip(names).filter(|(own, _)| own.minutes == 0));
    if !lacking.is_empty() {
        let note = |(_, (name, minutes))| {
            format!("{name}, {minutes}, has no traffic. So nothing could be compared.")
        };
        return lacking.into_iter().map(note).collect();
    }
    let compared = format!(
        "Compared {after} with {before}, in {} {}.{}",
        open.compared,
        if open.compared == 1 { "row" } else { "rows" },
        match open.by_chance {
            0 => String::new(),
            count => format!(
                " Marked rises that chance or a few connections can still explain are passed over: {count}."
            ),
        }
    );
    let nothing = "No such row has figures in both periods. So nothing could be compared.";
    let mut notes = vec![if open.compared > 0 { compared } else { nothing.into() }];
    for ((own, (name, _)), period) in comparison.coverage.iter().zip(names).zip(periods) {
        let all = period.end - period.start;
        notes.extend(
            (own.minutes < all)
                .then(|| format!("{name} has traffic in at most {} of its {all} minutes.", own.minutes)),
        );
    }
    let lists = [
        (open.hidden, "These look worse, but a tap that was away may have hidden the difference"),
        (
            open.unknown,
            "These were compared only in part or not at all, since their reports have null figures",
        ),
        (open.new, "These had no traffic in the earlier period to compare with"),
        (open.gone, "These have no traffic any more"),
        (
            open.thin,
            "These have so little traffic, or such uneven loss, that even 3% more loss might not be listed",
        ),
    ];
    for (subjects, text) in lists.iter().filter(|(subjects, _)| !subjects.is_empty()) {
        let named = Vec::from_iter(subjects.iter().take(NAMED).map(ToString::to_string));
        let more = subjects.len() - named.len();
        let more = if more > 0 { format!(" and {more} more") } else { String::new() };
        notes.push(format!("{text}: {}{more}.", named.join(", ")));
    }
    let [followed, others] = comparison.moves.connections;
    notes.extend(is_much(others, followed).then(|| {
        format!(
            "Routes were compared for {}% of the range's connections. The others had none earlier, are hidden by a gap, or \
             are beyond the leading routes that summaries keep.",
            followed.saturating_mul(100) / followed.saturating_add(others)
        )
    }));
    notes.extend(comparison.precedes_version_6.then(|| BEFORE_VERSION_6.to_owned()));
    notes
}

const BEFORE_VERSION_6: &str = "Some minutes have summaries from before version 6. They hold no routes, and do not say how \
    loss is spread over connections. So each minute's passes for one burst, and a rise has to last longer to be listed.";
