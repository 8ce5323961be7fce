//! Answers operators' questions from a sink: [`report()`] from its summaries, [`find_records`] from its records.

mod affected;
mod clock_offsets;
mod community_id;
mod compare;
mod dead_links;
mod drops;
mod error;
mod explain;
mod health;
mod joined;
mod late;
mod links;
mod load;
mod lookup;
mod measures;
mod missing;
mod moves;
mod names;
mod nats;
mod neighbours;
mod notes;
mod pauses;
mod prefix_list;
mod query;
mod report;
mod revisions;
mod store;
mod table;
pub mod text;
mod time;
mod time_rows;
mod traffic;
mod typed;
mod victims;
mod view;
mod wholeness;
mod worst_minutes;

pub use affected::StillOpen;
pub use community_id::community_id;
pub use error::ReportError;
pub use explain::Explanation;
pub use joined::{
    JoinLimits, JoinedConnection, OpenPieces, Translation, Unpaired, find_connections, relabel,
};
pub use load::{latest_minute, reached};
pub use lookup::{FoundRecords, RecordFilter, find_records};
pub use nats::undeclared_note;
pub use pauses::pause_notes;
pub use query::{By, Query, ReportKind};
pub use report::{report, report_with_open};
pub use store::RecordStore;
pub use table::ReportTable;
pub use time::{TimeRange, TypedRange, parse_time};
pub use traffic::{LatestTraffic, TrafficRow, latest_traffic};
pub use typed::port_of;
pub use wholeness::{Evidence, Verdict, Writer, spans_text};
