//! The directory or S3 prefix that holds exported files: storing them, finding them, reading them back and
//! rolling summaries up. `crosstap_export` knows what is in them.

mod at_stake;
mod audit;
mod chains;
mod counts;
mod digester;
mod digests;
mod expired;
mod file_kind;
mod hangs;
mod holes;
mod late_gaps;
mod misdated;
mod moving;
mod off_thread;
mod own_names;
mod progress;
mod records;
mod retention;
mod shippers;
mod stamps;
mod store;
mod summaries;
mod walk;

pub use at_stake::{abandon_minutes_at_stake, state_minutes_at_stake};
pub use audit::{AuditFindings, PUBLISHING_TIME, audit, inspect, unfinished_analysis};
pub use counts::{closed_page, forget_counts_if_emptied, open_page, removal_note};
pub use digester::{Digester, digest_all};
pub use digests::{
    MinuteStretch, SETTLING_MINUTES, read_digest, stretches, unchecked_stretches, withdraw_digests,
};
pub use expired::{Expired, has_records, is_outlived};
pub use file_kind::FileKind;
pub use hangs::Hang;
pub use late_gaps::{list_late_gaps, read_late_gap, read_late_gaps};
pub use misdated::{is_only_misdated, note_misdated};
pub use moving::{ShipperList, hold_copied_records};
pub use off_thread::off_thread;
pub use progress::{Pace, Progress, Stated};
pub use records::read_records;
pub use retention::{Expirer, Retention, Swept, reopen_expired_minutes};
pub use shippers::{
    Block, Held, Lifetime, Receipt, ReceiptList, Registration, ShipperCursor, Shippers, Standing,
    TABLE_ID_PREFIX, folder_of,
};
pub use store::{Claim, DirectoryId, Sink, SinkError};
pub use summaries::{SETTLED_MINUTES, first_unkept_minute, read_minute, roll_up, roll_up_before};
pub use walk::{MinuteWalk, RecordWalk, WalkOrder};
