//! Runs the tracker on generated traffic, and checks the exported records against the truth.
//!
//!     cargo run --release -p crosstap-verify --example accuracy -- carrier,seed=7 [MEMORY_MIB]

use std::time::Instant;

use anyhow::{Context, ensure};
use crosstap_analyze::{Analysis, AnalysisSettings, Rules};
use crosstap_sink::Sink;
use crosstap_timing::{MILLISECOND, Micros, SECOND};
use crosstap_traffic::Traffic;
use crosstap_verify::{Options, check_sink, labels, taps};

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let traffic = Traffic::new(&arguments.next().as_deref().unwrap_or("demo").parse()?);
    let memory_bytes = arguments.next().map_or(Ok(8192), |text| text.parse::<usize>())? << 20;
    let dir = tempfile::tempdir()?;
    let address = dir.path().to_str().context("the temporary directory's name is not text")?;

    let options = Options::default();
    let rules = Rules {
        idle_timeout: Micros::from_duration(options.idle_timeout),
        resume_window: 600 * SECOND,
        max_skew: 250 * MILLISECOND,
    };
    let settings = AnalysisSettings { rules, threads: rayon::current_num_threads(), memory_bytes };
    Analysis::new(taps(&traffic), settings)?.export(address, labels(&traffic))?;

    let began = Instant::now();
    let report =
        tokio::runtime::Runtime::new()?.block_on(check_sink(&Sink::open(address)?, &traffic, options))?;
    println!("{report:#}\nchecked in {:.1?}", began.elapsed());
    ensure!(report.passed(), "the records are wrong");
    Ok(())
}
