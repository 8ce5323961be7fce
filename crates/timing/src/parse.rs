//! Durations as users type them, in options, the configuration and the console.

use std::time::Duration;

/// Twice this still fits in signed microseconds, so sums of durations and times cannot overflow.
const LONGEST: Duration = Duration::from_secs(1_000 * 31_557_600);
/// humantime 2.4 panics where the parts add up to exactly 2^64 s. This many years are far fewer seconds.
const LARGEST_SUM: f64 = 1e11;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DurationError {
    #[error("{0}")]
    Unreadable(#[from] humantime::DurationError),
    #[error("M may mean minutes or months; write m or months")]
    Ambiguous,
    #[error("it is too long, or has too large a number")]
    TooLarge,
}

/// Reads such as `250ms`, `18s` or `1h 30m`, up to 1,000 years.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M") {
        return Err(DurationError::Ambiguous);
    }
    let number = |part: &str| part.split_whitespace().collect::<String>().parse::<f64>().ok();
    if text
        .split(|c: char| !(c.is_ascii_digit() || c.is_whitespace() || c == '.'))
        .filter_map(number)
        .sum::<f64>()
        > LARGEST_SUM
    {
        return Err(DurationError::TooLarge);
    }
    Some(humantime::parse_duration(text)?)
        .filter(|&duration| duration <= LONGEST)
        .ok_or(DurationError::TooLarge)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_forms_are_read() {
        for (text, millis) in
            [("0", 0), ("250ms", 250), ("1.5s", 1_500), ("1h 30m", 5_400_000), ("15 min", 900_000)]
        {
            assert_eq!(parse_duration(text), Ok(Duration::from_millis(millis)), "{text}");
        }
        assert_eq!(parse_duration("1000y"), Ok(LONGEST));
    }

    #[test]
    fn a_huge_duration_is_refused_without_a_panic() {
        for text in ["18446744073709551615s1000ms", "184467440 73709551615s 0.5s 0.5s", "1000y 1s", "600000y"]
        {
            assert_eq!(parse_duration(text), Err(DurationError::TooLarge), "{text}");
        }
    }

    #[test]
    fn a_capital_m_is_not_taken_for_months() {
        for text in ["15M", "15 M", "1h30M"] {
            assert_eq!(parse_duration(text), Err(DurationError::Ambiguous), "{text}");
        }
        assert_eq!(parse_duration("2months"), Ok(Duration::from_secs(2 * 2_630_016)));
    }
}
