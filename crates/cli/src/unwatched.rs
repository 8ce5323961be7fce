//! The option that removes the partial reason `unwatched`, and the line that explains it.

pub const EXPLANATION: &str = "a tap's capture had not begun, or had ended or lost a direction, near their time. Reports use them unless \
    bytes are missing. If every capture covers the whole run, --complete removes the mark of its start and end";

#[derive(clap::Args)]
pub struct Complete {
    // Leaves short captures their whole records. Off, since a capture that stopped looks like a link that fell
    // silent, and only the user knows which it was. See journal/capture-spans.md.
    /// State that every capture covers the whole run, so that their starts and ends make no record `unwatched`
    #[arg(long = "complete")]
    pub is_stated: bool,
}
