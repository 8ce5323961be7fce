//! Compares the configuration file, and an operator's new settings, with the settings that the cluster runs by.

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
    for (name, here, in_force) in [
        ("batch", config.batch, cluster.layout.step),
        ("max-skew", config.max_skew, settings.schedule.max_skew),
    ] {
        let there = in_force.to_duration();
        ensure!(here == there, differs(name, &here, &there));
    }
    let (latest, set) = (settings.schedule.latest(), settings.set);
    let max_lag = settings.max_lag(Micros::from_duration(config.max_lag));
    let check = |name, here: String, there: String, is_set: bool| {
        if here != there {
            let advice = "put that back, and change it with `crosstap admin set`";
            ensure!(is_set, "{}; {advice}", differs(name, &format_args!("{here}"), &format_args!("{there}")));
            tracing::warn!(
                "{name} is {there} by `crosstap admin set`; the configuration's {here} is ignored"
            );
        }
        Ok(())
    };
    for (name, here, in_force, is_set) in [
        ("idle-timeout", config.idle_timeout, latest.idle_timeout, set.idle_timeout.is_some()),
        ("resume-window", config.resume_window, latest.resume_window, set.resume_window.is_some()),
        ("max-lag", config.max_lag, max_lag, set.max_lag.is_some()),
    ] {
        check(name, format!("{here:?}"), format!("{:?}", in_force.to_duration()), is_set)?;
    }
    check("copies", config.copies.to_string(), cluster.copies.count.to_string(), cluster.copies.is_set)
}

/// The new values must be such that a file could hold them. Each is related only to fixed settings, so every
/// node judges them alike.
pub fn check_change(config: &Config, change: SettingsChange) -> Result<(), ConfigError> {
    let max_lag = match change.max_lag {
        Some(MaxLag::Micros(lag)) => lag.to_duration(),
        Some(MaxLag::FromFile) | None => config.max_lag,
    };
    let idle_timeout = change.idle_timeout.map_or(config.idle_timeout, Micros::to_duration);
    let resume_window = change.resume_window.map_or(config.resume_window, Micros::to_duration);
    Config { idle_timeout, resume_window, max_lag, ..config.clone() }.check()
}
