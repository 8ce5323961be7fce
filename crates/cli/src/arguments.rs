//! Arguments that several commands take.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use crosstap_config::{Config, ConfigError, DEFAULT_SITE, FILE_NAME, TapEntry};
use crosstap_local::Launch;

#[derive(clap::Args)]
pub struct ConfigFile {
    /// The cluster's configuration file, with this node's, tap's or administrator's credentials beside it
    #[arg(id = "config", long = "config", global = true, value_name = "FILE")]
    #[arg(env = "CROSSTAP_CONFIG", default_value = FILE_NAME)]
    pub path: PathBuf,
}

impl ConfigFile {
    pub fn load(&self) -> Result<Config, ConfigError> {
        Config::load(&self.path)
    }
}

#[derive(clap::Args)]
pub struct LocalMemory {
    /// Each node's memory budget, such as 4GiB [default: the nodes share half of the machine]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
}

impl LocalMemory {
    /// Runs this very program as the nodes, within the budget.
    pub fn launch(&self) -> std::io::Result<Launch> {
        Ok(Launch { memory_bytes: self.memory.map(|size| size.0), ..Launch::new(std::env::current_exe()?) })
    }
}

#[derive(clap::Args)]
pub struct Timeouts {
    /// A record closes after this much silence [default: 18s]
    #[arg(long, value_name = "DURATION", value_parser = crosstap_timing::parse_duration)]
    pub idle_timeout: Option<Duration>,
    /// For this much longer a silent connection is known again if it goes on; 0 turns that off [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = crosstap_timing::parse_duration)]
    pub resume_window: Option<Duration>,
}

impl Timeouts {
    /// The default settings, but for these.
    pub fn config(&self) -> Config {
        let default = Config::default();
        Config {
            idle_timeout: self.idle_timeout.unwrap_or(default.idle_timeout),
            resume_window: self.resume_window.unwrap_or(default.resume_window),
            ..default
        }
    }
}

/// Reads `NAME[@SITE]`.
pub fn tap_entry(text: &str) -> TapEntry {
    let (name, site) = split_site(text);
    TapEntry { name: name.into(), site: site.into() }
}

pub fn split_site(text: &str) -> (&str, &str) {
    text.rsplit_once('@').unwrap_or((text, DEFAULT_SITE))
}
