//! Whether a sink is another cluster's. Two that shared one would mix their records, and delete each other's.
//!
//! The leader keeps the empty file `nodes/CLUSTER.cluster` in its sink. Where there is no such claim, the hidden
//! files and the notes of moves tell who has been there.

use crosstap_export::layout::{MARKER_PREFIX, NODES};

use super::SinkFiles;
use super::founding::NOTE_PREFIX;
use super::moves::noted_moves;

const CLAIM_SUFFIX: &str = ".cluster";

/// Says why the cluster with this `marker` may not move to the sink, which has these `hidden` names at its top. `is_in_use` means
/// that it has the mark of the running leader, which may be all that is left of a bucket whose files have expired.
pub async fn check_move(
    sink: &impl SinkFiles,
    hidden: &[String],
    marker: &str,
    is_in_use: bool,
) -> Result<(), String> {
    let signs = signs_of_another(&sink.node_files().await?, hidden, marker, is_in_use);
    if signs.is_empty() {
        return Ok(());
    }
    Err(format!(
        "another cluster has used the sink {}. If that one is gone for good, and its records may expire with this one's, \
         remove {}",
        sink.address(),
        Vec::from_iter(signs.iter().map(|path| sink.location(path))).join(" and ")
    ))
}

/// Claims the sink for the cluster with this `marker`, and fails if another has too. Of two that do so at once, at least one fails.
pub async fn claim(sink: &impl SinkFiles, marker: &str) -> Result<(), String> {
    sink.put(&claim_path(marker), Default::default()).await?;
    match other_claim(&sink.node_files().await?, marker) {
        Some(path) => Err(format!(
            "another cluster uses this sink too. Move one of them, and then remove {}",
            sink.location(path)
        )),
        None => Ok(()),
    }
}

/// The paths that show another cluster.
fn signs_of_another(node_files: &[String], hidden: &[String], marker: &str, is_in_use: bool) -> Vec<String> {
    let is_claimed_by_another = other_claim(node_files, marker).is_some();
    if !is_claimed_by_another && node_files.contains(&claim_path(marker)) {
        return Vec::new();
    }
    let named = hidden.iter().filter(|name| cluster_of(name).is_some()).cloned();
    let (own, mut signs): (Vec<_>, Vec<_>) = named.partition(|name| cluster_of(name) == cluster_of(marker));
    let are_marks_own =
        signs.is_empty() && (is_in_use || !own.is_empty() || noted_moves(node_files, marker) > 0);
    if is_claimed_by_another || !(node_files.is_empty() || are_marks_own) {
        signs.push(NODES.into());
    }
    signs
}

fn other_claim<'a>(node_files: &'a [String], marker: &str) -> Option<&'a String> {
    node_files.iter().find(|path| path.ends_with(CLAIM_SUFFIX) && **path != claim_path(marker))
}

fn claim_path(marker: &str) -> String {
    format!("{NODES}/{}{CLAIM_SUFFIX}", marker.trim_start_matches(MARKER_PREFIX))
}

/// The cluster that a marker or a founder's note names.
fn cluster_of(name: &str) -> Option<&str> {
    name.strip_prefix(MARKER_PREFIX).or(name.strip_prefix(NOTE_PREFIX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sink_is_anothers_unless_it_is_unused_or_shows_that_it_is_this_clusters() {
        let words = |text: &str| Vec::from_iter(text.split_whitespace().map(String::from));
        for (node_files, hidden, signs) in [
            ("", ".crosstap.init", ""),
            ("nodes/n1.mark nodes/ab.cluster", ".crosstap-cd .founded-cd", ""),
            ("nodes/n1.mark", ".crosstap-ab", ""),
            ("nodes/n1.mark", ".founded-ab", ""),
            ("nodes/n1.mark nodes/ab.2.moved", "", ""),
            ("nodes/n1.mark", "", "nodes"),
            ("nodes/n1.mark nodes/cd.cluster", ".crosstap-ab", "nodes"),
            ("nodes/ab.cluster nodes/cd.cluster", "", "nodes"),
            ("nodes/n1.mark", ".crosstap-ab .crosstap-cd", ".crosstap-cd nodes"),
            ("", ".founded-cd", ".founded-cd"),
        ] {
            let found = signs_of_another(&words(node_files), &words(hidden), ".crosstap-ab", false);
            assert_eq!(found, words(signs), "{node_files} {hidden}");
        }
        let in_use = |node_files| signs_of_another(&words(node_files), &[], ".crosstap-ab", true);
        assert_eq!(
            [in_use("nodes/n1.mark"), in_use("nodes/n1.mark nodes/cd.cluster")],
            ["", "nodes"].map(words)
        );
    }
}
