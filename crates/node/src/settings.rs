//! Holds the configuration file, and an operator's new settings, against what the cluster runs by.

use anyhow::ensure;
use crosstap_cluster::state::ClusterState;
use crosstap_config::{Config, ConfigError};
use crosstap_protocol::admin::{MaxLag, SettingsChange};
use crosstap_timing::Micros;

/// Refuses a file that expects what the cluster will not do, unless `admin set` has overridden that setting.
pub fn check_file(config: &Config, cluster: &ClusterState) -> anyhow::Result<()> {
    let (settings, shards) = (&cluster.settings, cluster.layout.shards);
    let differs = |name: &str, here: &dyn std::fmt::Debug, there: &dyn std::fmt::Debug| {
        format!("{name} is {here:?} in the configuration, but the cluster was created with {there:?}")
    };
    ensure!(config.shards == shards, differs("shards", &config.shards, &shards));
    for (name, here, there_us) in [
        ("batch", config.batch, cluster.layout.step_us),
        ("max-skew", config.max_skew, settings.schedule.max_skew_us),
    ] {
        let there = there_us.to_duration();
        ensure!(here == there, differs(name, &here, &there));
    }
    let (latest, set) = (settings.schedule.latest(), settings.set);
    let max_lag_us = settings.max_lag_us(Micros::from_duration(config.max_lag));
    for (name, here, there_us, is_set) in [
        ("idle-timeout", config.idle_timeout, latest.idle_timeout_us, set.idle_timeout_us.is_some()),
        ("resume-window", config.resume_window, latest.resume_window_us, set.resume_window_us.is_some()),
        ("max-lag", config.max_lag, max_lag_us, set.max_lag.is_some()),
    ] {
        let there = there_us.to_duration();
        if here != there {
            let advice = "put that back, and change it with `crosstap admin set`";
            ensure!(is_set, "{}; {advice}", differs(name, &here, &there));
            tracing::warn!(
                "{name} is {there:?} by `crosstap admin set`; the configuration's {here:?} is ignored"
            );
        }
    }
    Ok(())
}

/// The new values must be such that a file could hold them. Each is related only to fixed settings, so every
/// node judges them alike.
pub fn check_change(config: &Config, change: SettingsChange) -> Result<(), ConfigError> {
    let max_lag = match change.max_lag {
        Some(MaxLag::Micros(max_lag_us)) => max_lag_us.to_duration(),
        Some(MaxLag::FromFile) | None => config.max_lag,
    };
    let idle_timeout = change.idle_timeout_us.map_or(config.idle_timeout, Micros::to_duration);
    let resume_window = change.resume_window_us.map_or(config.resume_window, Micros::to_duration);
    Config { idle_timeout, resume_window, max_lag, ..config.clone() }.check()
}
