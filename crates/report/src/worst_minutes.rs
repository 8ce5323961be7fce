//! Finds the minute in which each link lost the most segments.

use std::collections::HashMap;

use crosstap_export::layout::minute_start;
use crosstap_export::summary::Summary;

use crate::measures::{Cells, count};
use crate::text::Value;

/// Each link's worst minute and its loss, by upstream and downstream tap.
#[derive(Default)]
pub struct WorstMinutes(HashMap<[String; 2], (u64, u64)>);

impl WorstMinutes {
    /// Minutes come in order, and of equal ones the first counts.
    pub fn add(&mut self, minute: u64, summary: &Summary) {
        for (ends, lost) in summary.link_losses() {
            let worst = self.0.entry(ends).or_default();
            if lost.cast_unsigned() > worst.1 {
                *worst = (minute, lost.cast_unsigned());
            }
        }
    }

    /// Ends a link's row, which begins with its taps. A link whose loss is none or unknown has no worst minute.
    pub fn extend(&self, row: &mut Cells) {
        let worst = match &row[..] {
            [(_, Value::Text(up)), (_, Value::Text(down)), ..] => self.0.get(&[up.clone(), down.clone()]),
            _ => None,
        };
        let worst = worst.filter(|_| !row.contains(&("lost_between_taps", Value::Null)));
        let start = |&(minute, _): &(u64, u64)| Value::Time(minute_start(minute));
        row.push(("worst_minute", worst.map_or(Value::Null, start)));
        row.push(("worst_minute_lost", worst.map_or(Value::Null, |&(_, lost)| count(lost))));
    }
}
