//! Declares taps that a command is about to feed, so that nobody has to do it by hand.

use crosstap_agent::Source;
use crosstap_config::{Config, Identity, TapEntry};
use crosstap_net::AdminClient;
use crosstap_protocol::admin::{Admin, TapSpec};
use crosstap_protocol::ids::differ_in_steps;
use crosstap_protocol::status::{TapState, TapStatus};

/// Declares, at one instant, the taps that are unknown or that finished with other traffic, and leaves the other
/// finished ones out.
/// Without the administrator's credentials it does nothing, and the cluster judges each tap as it is.
pub fn declare_replayed(config: &Config, taps: &[(TapEntry, Source)]) -> anyhow::Result<()> {
    if !config.credentials_path(&Identity::Admin).exists() {
        return Ok(());
    }
    let (runtime, admin) = (tokio::runtime::Runtime::new()?, AdminClient::new(config)?);
    let known = runtime.block_on(admin.status())?.taps;
    // A tap that is declared here and then turned away would be missing from every later record.
    let is_live = |tap: &&TapStatus| {
        tap.state == TapState::Live
            || (tap.state == TapState::Missing && (tap.lag.is_some() || tap.waived.is_some()))
    };
    if let Some(live) = known.iter().find(is_live) {
        anyhow::ensure!(
            taps.iter().all(|(_, source)| source.is_live()),
            "a cluster with live taps, such as {}, takes no recording; use `crosstap analyze` for it",
            live.name
        );
    }
    let mut specs = Vec::new();
    for (tap, source) in taps {
        match known.iter().find(|known| known.name == tap.name) {
            Some(TapStatus { state: TapState::Live, name, .. }) => {
                anyhow::bail!("tap {name} has a live agent, which a replay would end; use `crosstap analyze`")
            }
            None => specs.push(introduce(config, tap)?),
            Some(TapStatus { state: TapState::Finished, feed, name, site, .. })
                if feed.is_none_or(|feed| feed != source.feed() && !differ_in_steps(feed, source.feed())) =>
            {
                specs.push(TapSpec { name: name.clone(), site: site.clone() });
            }
            Some(_) => {}
        }
    }
    let is_absent = |known: &&TapStatus| {
        known.state == TapState::Awaited && taps.iter().all(|(tap, _)| tap.name != known.name)
    };
    let absent: Vec<_> = known.iter().filter(is_absent).map(|tap| tap.name.as_str()).collect();
    if !absent.is_empty() {
        tracing::warn!(
            "the cluster also waits for {}; feed them, or retire them with `crosstap admin`",
            crosstap_config::some_of(&absent)
        );
    }
    if !specs.is_empty() || known.iter().any(|tap| tap.state == TapState::Finished) {
        let feeds = taps.iter().map(|(tap, source)| (tap.name.clone(), source.feed())).collect();
        runtime.block_on(admin.change(Admin::Replay { declared: specs, feeds }))?;
    }
    Ok(())
}

/// Issues a new tap's credentials unless they exist, and returns what declares it.
pub fn introduce(config: &Config, tap: &TapEntry) -> anyhow::Result<TapSpec> {
    let identity = Identity::Tap(tap.name.clone());
    if !config.credentials_path(&identity).exists() {
        crosstap_config::issue(&config.dir, &identity, crosstap_config::DEFAULT_VALIDITY)?;
    }
    Ok(TapSpec { name: tap.name.clone(), site: tap.site.clone() })
}
