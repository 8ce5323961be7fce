//! Keeps the latest time that this host's clock and another's have both reached, so that a restart revives no expired key.

use std::path::{Path, PathBuf};
use std::time::Duration;

use crosstap_net::Tls;
use crosstap_sink::off_thread;

use crate::data_dir::write_note;

const FILE: &str = "passed-time";
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// The note trails by up to this much.
const STEP_S: u64 = 60;

/// In Unix seconds. Zero if there is no sound note.
pub fn read(data_dir: &Path) -> u64 {
    std::fs::read_to_string(data_dir.join(FILE)).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
}

pub async fn keep(tls: Tls, data_dir: PathBuf) {
    let mut noted_s = 0;
    loop {
        let (path, passed_s) = (data_dir.join(FILE), tls.passed_s());
        // A disk that fails shows in its test.
        if passed_s.abs_diff(noted_s) >= STEP_S
            && off_thread(move || write_note(&path, &passed_s.to_string())).await.is_ok()
        {
            noted_s = passed_s;
        }
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use crosstap_config::{Config, Identity, NodeEntry};

    use super::*;

    #[tokio::test]
    async fn the_time_that_has_passed_outlasts_the_process() {
        let dir = tempfile::tempdir().unwrap();
        let (name, site, address) = ("n".into(), "s".into(), "127.0.0.1:7400".into());
        let nodes = vec![NodeEntry { name, site, address, voter: true, metrics: None }];
        crosstap_config::create(dir.path(), &Config { nodes, ..Config::default() }).unwrap();
        let tls =
            Tls::new(&Config::load(dir.path()).unwrap().credentials(&Identity::Admin).unwrap()).unwrap();
        tls.recall_passed(1000);
        tokio::spawn(keep(tls, dir.path().into()));
        let noted = async {
            while read(dir.path()) != 1000 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(60 * LOOK_INTERVAL, noted).await.unwrap();
    }
}
