//! Renders pages in headless Chromium.

use std::path::Path;
use std::time::Duration;

use crate::server::{MARKUP_TAP, Server};

/// The page's document once its scripts have settled.
pub async fn render(chromium: &Path, server: &Server, link: &str) -> String {
    render_after(chromium, server, link, 9).await
}

/// The same after some seconds on the page's own clock, which stands still during a request.
pub async fn render_after(chromium: &Path, server: &Server, link: &str, seconds: u32) -> String {
    let profile = tempfile::tempdir().unwrap();
    let mut command = tokio::process::Command::new(chromium);
    command.args(["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking"]);
    command.args(["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]);
    command.arg(format!("--virtual-time-budget={seconds}000"));
    command.arg(format!("--user-data-dir={}", profile.path().display())).arg("--dump-dom");
    command.arg(format!("{}{link}", server.url)).env("TZ", "Asia/Tokyo").kill_on_drop(true);
    let output = tokio::time::timeout(Duration::from_secs(120), command.output()).await.unwrap().unwrap();
    let document = String::from_utf8(output.stdout).unwrap();
    assert!(document.contains("<section>") && !document.contains("cannot be shown"), "{link}: {document}");
    assert!(
        !document.contains(&format!(">{MARKUP_TAP}")) && !document.contains("<b id=\"tap\""),
        "a name became markup"
    );
    document
}

/// The address in the first link that contains `text`.
pub fn link_with(document: &str, text: &str) -> String {
    let links = document.split("href=\"").map(|rest| rest.split('"').next().unwrap().replace("&amp;", "&"));
    links.into_iter().find(|link| link.contains(text)).expect(text)
}
