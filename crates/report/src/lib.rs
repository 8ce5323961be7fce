//! Answers operators' questions from a sink: [`report()`] from its summaries, [`find_records`] from its records.

mod affected;
mod clocks;
mod community_id;
mod dead_links;
mod drops;
mod health;
mod joined;
mod links;
mod load;
mod lookup;
mod measures;
mod missing;
mod moves;
mod names;
mod notes;
mod query;
mod report;
mod table;
pub mod text;
mod time;
mod traffic;
mod view;
mod worst_minutes;

pub use affected::StillOpen;
pub use community_id::community_id;
pub use joined::{JoinLimits, Joined, OpenPieces, find_connections};
pub use load::latest_minute_us;
pub use lookup::{Found, RecordFilter, find_records};
pub use query::{By, Kind, Query};
pub use report::{ReportError, report, report_with_open};
pub use table::Table;
pub use time::{TimeRange, parse_time};
pub use traffic::{Traffic, TrafficRow, latest_traffic};
