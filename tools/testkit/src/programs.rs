//! Programs that tests need and the build does not provide.

use std::path::PathBuf;
use std::process::Command;

/// Finds `name` on `PATH`. Without it, the test is [skipped](crate::skip).
pub fn find_program(name: &str) -> Option<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let found = std::env::split_paths(&path).map(|folder| folder.join(name)).find(|file| file.is_file());
    if found.is_none() {
        crate::skip(&format!("{name} is not on PATH"));
    }
    found
}

/// The `duckdb` command.
pub struct DuckDb(PathBuf);

impl DuckDb {
    pub fn find() -> Option<DuckDb> {
        find_program("duckdb").map(DuckDb)
    }

    /// Runs statements of which only the last gives rows, and returns those as JSON objects.
    pub fn query(&self, sql: &str) -> Vec<serde_json::Value> {
        let settings = "SET autoinstall_known_extensions = false; SET threads = 2;";
        let mut command = Command::new(&self.0);
        command.env("TZ", "UTC").args([
            "-init",
            "/dev/null",
            "-bail",
            "-jsonlines",
            "-c",
            settings,
            "-c",
            sql,
        ]);
        let output = command.output().expect("duckdb starts");
        assert!(output.status.success(), "{sql}\n{}", String::from_utf8_lossy(&output.stderr));
        let rows = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        rows.map(|row| row.expect("duckdb prints JSON")).collect()
    }
}
