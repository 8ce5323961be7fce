//! What the commands that print answers have in common.
//!
//! They take `println!` from `anstream`, which unlike the standard one does not panic when its reader has left.

use std::time::{Duration, UNIX_EPOCH};

use crosstap_export::Sink;

/// The width of standard output, if it is a terminal that knows it.
pub fn screen_width() -> Option<usize> {
    let size = rustix::termios::tcgetwinsize(std::io::stdout()).ok()?;
    Some(size.ws_col.into()).filter(|&width| width > 0)
}

/// Such as "1 tap" or "2 taps".
pub fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Says that an answer is empty, with what tells an empty or old sink from a wrong filter.
pub async fn explain_empty(sink: &Sink, address: &str) -> anyhow::Result<()> {
    match crosstap_report::latest_minute_us(sink).await? {
        Some(minute_us) => {
            let minute = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(minute_us));
            eprintln!("crosstap: nothing in {address} matches; its latest minute is {minute}");
        }
        None => eprintln!("crosstap: {address} holds no records yet"),
    }
    Ok(())
}
