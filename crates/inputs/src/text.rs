//! How durations read in warnings and errors.

use crosstap_timing::Micros;

pub fn seconds(span: Micros) -> String {
    format!("{:.3} s", span.as_secs_f64())
}
