//! Arguments that several commands take.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use crosstap_config::{Config, ConfigError, DEFAULT_SITE, FILE_NAME, TapEntry};
use crosstap_local::Launch;

const CONFIG_VARIABLE: &str = "CROSSTAP_CONFIG";

#[derive(clap::Args)]
pub struct ConfigFile {
    /// The cluster's configuration file, with this node's, tap's or administrator's credentials beside it
    #[arg(id = "config", long = "config", global = true, value_name = "FILE")]
    #[arg(env = CONFIG_VARIABLE, default_value = FILE_NAME)]
    pub path: PathBuf,
}

impl ConfigFile {
    pub fn load(&self) -> Result<Config, ConfigError> {
        Config::load(&self.path)
    }
}

/// The configuration that `--config` names, or else the one that [`ConfigFile`] would take.
pub fn named_or_usual_config(named: Option<&Path>) -> Result<Config, ConfigError> {
    let usual = std::env::var_os(CONFIG_VARIABLE).map_or_else(|| FILE_NAME.into(), PathBuf::from);
    Config::load(named.unwrap_or(&usual))
}

/// The sink that the command line names, or else the configuration's.
pub fn sink_address(sink: Option<&str>, config: Option<&Path>) -> anyhow::Result<String> {
    match sink {
        Some(sink) => Ok(sink.into()),
        None => Ok(named_or_usual_config(config).context("name a sink, or a cluster that has one")?.sink),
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
