//! Reads the operator's list of named prefixes.

use std::path::Path;

use anyhow::Context;
use crosstap_export::PrefixGroups;

pub fn load(path: Option<&Path>) -> anyhow::Result<PrefixGroups> {
    let Some(path) = path else { return Ok(PrefixGroups::default()) };
    let named = || format!("prefix list {}", path.display());
    let groups =
        PrefixGroups::parse(&std::fs::read_to_string(path).with_context(named)?).with_context(named)?;
    if groups.names().is_empty() {
        tracing::warn!("{} has no prefixes, so no connection is in any group", named());
    }
    Ok(groups)
}
