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
        for &((up, down), ref link) in summary.tables.links.rows().iter().filter(|row| row.1.lost.get() > 0) {
            let ends = [up, down].map(|tap| summary.names.get(tap).unwrap_or_default().to_owned());
            let worst = self.0.entry(ends).or_default();
            if link.lost.get() > worst.1 {
                *worst = (minute, link.lost.get());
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
