//! What the commands that print answers have in common.
//!
//! They take `println!` from `anstream`, which unlike the standard one does not panic when its reader has left.

use std::borrow::Cow;
use std::io::IsTerminal;
use std::time::{Duration, Instant, SystemTime};

use crosstap_export::Problem;
use crosstap_sink::Sink;
use crosstap_timing::CaptureTime;

/// The width of standard output, if it is a terminal that knows it.
pub fn screen_width() -> Option<usize> {
    let size = rustix::termios::tcgetwinsize(std::io::stdout()).ok()?;
    Some(size.ws_col.into()).filter(|&width| width > 0)
}

/// A count with its noun, such as "1 tap" or "2 taps".
pub fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// `text` as one word of a shell command.
pub fn quoted(text: &str) -> Cow<'_, str> {
    shlex::try_quote(text).unwrap_or(text.into())
}

pub fn system_time(time: CaptureTime) -> SystemTime {
    // The formatter ends with the year 9999.
    SystemTime::UNIX_EPOCH + time.since_zero().to_duration().min(Duration::from_secs(253_402_300_799))
}

/// Spaces out lines of progress on standard error, more widely if that is a log.
pub struct ProgressTimer {
    interval: Duration,
    printed: Instant,
}

impl ProgressTimer {
    pub fn start() -> ProgressTimer {
        let interval = Duration::from_secs(if std::io::stderr().is_terminal() { 2 } else { 10 });
        ProgressTimer { interval, printed: Instant::now() }
    }

    /// Whether it is time for a line of progress, which is so once in every interval.
    pub fn is_due(&mut self) -> bool {
        let is_due = self.printed.elapsed() >= self.interval;
        if is_due {
            self.printed = Instant::now();
        }
        is_due
    }
}

/// Fails if an answer that has been printed is in doubt, and says why.
pub fn check_whole(mut problems: Vec<Problem>) -> anyhow::Result<()> {
    Problem::keep_first_of_each_file(&mut problems);
    problems.iter().for_each(|problem| eprintln!("crosstap: {problem}"));
    let files = counted(problems.len() as u64, "file");
    anyhow::ensure!(problems.is_empty(), "the answer may not be whole, because of the {files} named above");
    Ok(())
}

/// Says that an answer is empty, with what tells an empty or old sink from a wrong filter.
pub async fn explain_empty(sink: &Sink, address: &str) -> anyhow::Result<()> {
    match crosstap_report::latest_minute(sink).await? {
        Some(latest) => {
            let minute = humantime::format_rfc3339_seconds(system_time(latest));
            eprintln!("crosstap: nothing in {address} matches; its latest minute is {minute}");
        }
        None => eprintln!("crosstap: {address} holds no records yet"),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_time_can_be_printed() {
        let text = humantime::format_rfc3339_seconds(system_time(CaptureTime::MAX)).to_string();
        assert_eq!(text, "9999-12-31T23:59:59Z");
    }
}
