//! How the benchmark prints its figures.

use std::time::Duration;

use anstream::println;

pub fn row(name: &str, value: String) {
    println!("{name:<26}{value}");
}

/// Prints the parts that count, the one that does not, and last the headline.
pub fn print_cpu(parts: &[(&str, Duration)], left_out: (&str, String), packets: u64) {
    let (all_s, packets) = (parts.iter().map(|(_, cpu)| cpu.as_secs_f64()).sum::<f64>(), packets as f64);
    for (name, cpu) in parts {
        let cpu = cpu.as_secs_f64();
        row(name, format!("{cpu:.1} s, {:.0}%, {:.0} ns a packet", 100.0 * cpu / all_s, 1e9 * cpu / packets));
    }
    row(left_out.0, format!("{}, left out", left_out.1));
    println!("{:.0} packets per CPU-second", packets / all_s);
}
