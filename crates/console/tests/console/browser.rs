//! Renders pages in headless Chromium.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use crate::server::{MARKUP_TAP, Server};

const LIMIT: Duration = Duration::from_secs(120);

/// Returns the browser's profile, which must outlive it.
fn make_headless(command: &mut Command) -> TempDir {
    let profile = tempfile::tempdir().unwrap();
    command.args(["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking"]);
    command.args(["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]);
    command.arg(format!("--user-data-dir={}", profile.path().display()));
    command.env("TZ", "Asia/Tokyo").kill_on_drop(true);
    profile
}

/// The page's document once its scripts have settled.
pub async fn render(chromium: &Path, server: &Server, link: &str) -> String {
    render_after(chromium, server, link, 9).await
}

/// The same after some seconds on the page's own clock, which stands still during a request.
pub async fn render_after(chromium: &Path, server: &Server, link: &str, seconds: u32) -> String {
    let mut command = Command::new(chromium);
    let _profile = make_headless(&mut command);
    command.arg(format!("--virtual-time-budget={seconds}000")).arg("--dump-dom");
    command.arg(format!("{}{link}", server.url));
    let output = timeout(LIMIT, command.output()).await.unwrap().unwrap();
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

/// Opens a page, and gives what the body of an async function returns there. In it, `await find(selector)` waits for an element.
pub async fn act(chromium: &Path, server: &Server, link: &str, script: &str) -> Value {
    // The DevTools protocol comes in on descriptor 3 and goes out on 4, with a zero byte after each message.
    let mut command = Command::new("sh");
    command.args(["-c", r#"exec "$0" --remote-debugging-pipe "$@" 3<&0 4>&1 >&2"#]).arg(chromium);
    let _profile = make_headless(&mut command);
    let mut browser =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut messages = BufReader::new(browser.stdout.take().unwrap()).split(0);
    let mut call = async |method: &str, params: Value, session: &Value, awaited_event: Option<&str>| {
        let mut request = json!({ "id": 1, "method": method, "params": params });
        if !session.is_null() {
            request["sessionId"] = session.clone();
        }
        browser.stdin.as_mut().unwrap().write_all(format!("{request}\0").as_bytes()).await.unwrap();
        loop {
            let message = timeout(LIMIT, messages.next_segment()).await.unwrap().unwrap().unwrap();
            let message: Value = serde_json::from_slice(&message).unwrap();
            if message["method"].as_str() == awaited_event {
                return message["result"].clone();
            }
        }
    };
    let tab = call("Target.createTarget", json!({ "url": "about:blank" }), &Value::Null, None).await;
    let attach = json!({ "targetId": tab["targetId"], "flatten": true });
    let session = &call("Target.attachToTarget", attach, &Value::Null, None).await["sessionId"];
    call("Page.enable", json!({}), session, None).await;
    let address = json!({ "url": format!("{}{link}", server.url) });
    call("Page.navigate", address, session, Some("Page.frameNavigated")).await;
    let expression = format!(
        "const find = async (selector) => document.querySelector(selector) ??
            new Promise((resolve) => setTimeout(() => resolve(find(selector)), 20));
        (async () => {{ {script} }})()"
    );
    let run = json!({ "expression": expression, "awaitPromise": true, "returnByValue": true });
    let outcome = call("Runtime.evaluate", run, session, None).await;
    assert!(outcome["exceptionDetails"].is_null(), "{outcome}");
    outcome["result"]["value"].clone()
}
