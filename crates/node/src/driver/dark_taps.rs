//! Reads the file in which releases up to 0.7.0 kept the taps that were dark. The cluster state has that now.

use std::io::ErrorKind;
use std::path::Path;

use crosstap_protocol::messages::{DarkTaps, decode};

const VERSION: u8 = 1;

/// Trouble is logged, and never stops the node: the other nodes and the agent's host remember too.
pub fn read(data_dir: &Path) -> DarkTaps {
    let path = data_dir.join("dark-taps");
    let trouble = match std::fs::read(&path).map(|bytes| decode(&bytes)) {
        Ok(Ok((VERSION, dark))) => return dark,
        Err(error) if error.kind() == ErrorKind::NotFound => return DarkTaps::new(),
        Ok(_) => "it is damaged".into(),
        Err(error) => error.to_string(),
    };
    tracing::warn!(
        "{}: {trouble}; a tap that was dark before the upgrade may pass for quiet",
        path.display()
    );
    DarkTaps::new()
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_earlier_releases_file_names_its_dark_taps() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("dark-taps"), [1, 1, 3, 2]).unwrap();
        assert_eq!(super::read(dir.path()), [(3, 2)].into());
    }
}
