//! Recovers from a fault on narrow links, and prints what that cost.

use clap::Parser;

fn main() -> Result<(), crosstap_sim::Violation> {
    crosstap_sim::Trial::parse().run().map(|cost| println!("{cost:.1?}"))
}
