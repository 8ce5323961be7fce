//! Amounts as people say them.

use crosstap_timing::Micros;

/// A count with its noun, such as "1 packet" or "1,200 packets".
pub fn counted(count: impl Into<u64>, noun: &str) -> String {
    let count = count.into();
    format!("{} {noun}{}", number(count), if count == 1 { "" } else { "s" })
}

pub fn number(count: impl Into<u64>) -> String {
    match count.into() {
        count @ ..1000 => count.to_string(),
        count => format!("{},{:03}", number(count / 1000), count % 1000),
    }
}

pub fn bytes(count: u64) -> String {
    scaled(count as f64, &["B", "kB", "MB", "GB", "TB"])
}

pub fn rate(bytes: u64, time: Micros) -> String {
    scaled(bytes as f64 * 8e6 / time.as_micros() as f64, &["bit/s", "kbit/s", "Mbit/s", "Gbit/s"])
}

pub fn time(length: Micros) -> String {
    match length.as_secs() {
        ..120 => scaled(length.as_micros() as f64, &["µs", "ms", "s"]),
        seconds @ 120..7200 => format!("{} min {} s", seconds / 60, seconds % 60),
        seconds => format!("{} h {} min", seconds / 3600, seconds / 60 % 60),
    }
}

/// Joins items as in "a, b and c".
pub fn listed(items: &[impl AsRef<str>]) -> String {
    match &Vec::from_iter(items.iter().map(AsRef::as_ref))[..] {
        [others @ .., last] if !others.is_empty() => format!("{} and {last}", others.join(", ")),
        items => items.concat(),
    }
}

/// An amount to three digits, in the unit that suits it. Each of `units` is a thousand of the one before.
fn scaled(amount: f64, units: &[&str]) -> String {
    if amount >= 999.5 && units.len() > 1 {
        return scaled(amount / 1000.0, &units[1..]);
    }
    let scale = if amount < 10.0 {
        100.0
    } else if amount < 100.0 {
        10.0
    } else {
        1.0
    };
    format!("{} {}", (amount * scale).round() / scale, units[0])
}
