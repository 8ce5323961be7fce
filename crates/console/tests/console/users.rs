//! The console behind a login proxy.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use crosstap_console::{Console, ConsoleError, HeaderName, LoginProxy, Options};
use crosstap_sink::Sink;

use crate::server::Server;

const PASSWORD: &str = "the proxy's own password";

#[tokio::test]
async fn only_the_proxy_can_name_a_user_and_each_look_up_is_logged() {
    let (dir, log) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let logger = tracing_subscriber::fmt().with_ansi(false).with_writer(Arc::new(log.reopen().unwrap()));
    let logger = tracing::Dispatch::new(logger.finish());
    // With only one dispatcher, tracing lets the first thread that reaches a log line switch it off for all.
    let _second = tracing::Dispatch::new(tracing::subscriber::NoSubscriber::new());
    let _logging = tracing::dispatcher::set_default(&logger);
    let log_at_once = move |event: &dyn Fn()| {
        tracing::dispatcher::with_default(&logger, event);
        Ok(())
    };
    std::fs::create_dir(dir.path().join("nodes")).unwrap();
    let options = |password: Option<&str>| Options {
        sink: Sink::open(dir.path().to_str().unwrap()).unwrap(),
        search: None,
        listen: "127.0.0.1:0".parse().unwrap(),
        password: password.map(String::from),
        proxy: Some(LoginProxy::new(HeaderName::from_static("x-user"), Box::new(log_at_once.clone()))),
        status: None,
        open: None,
        packets: None,
    };
    assert!(matches!(Console::bind(options(None)).await, Err(ConsoleError::UnprovenProxy)));
    let console = Console::bind(options(Some(PASSWORD))).await.unwrap();
    let server = Server { url: console.url().to_owned(), records: Vec::new(), dir };
    tokio::spawn(console.serve());

    let proxy = format!("Authorization: Basic {}", BASE64_STANDARD.encode(format!("proxy:{PASSWORD}")));
    let search = "/api/records?address=192.0.2.7:443";
    for (path, headers, expected) in [
        (search, "X-User: bo".to_owned(), 401),
        (search, proxy.clone(), 403),
        (search, format!("{proxy}\r\nX-User: bo\r\nX-User: ada"), 403),
        ("/metrics", proxy.clone(), 200),
        ("/api/report/loss", format!("{proxy}\r\nX-User: bo"), 200),
        (search, format!("{proxy}\r\nX-User: ada"), 200),
        ("/api/report/links?link%3Da%3Eb&by%3Dclient", format!("{proxy}\r\nX-User: eve"), 200),
        ("/api/report/links?link=a%3Eb&by=minute", format!("{proxy}\r\nX-User: bo"), 200),
        (search, "Authorization: Basic Og==\r\nX-User: bo".to_owned(), 401),
        ("/api/records?address=two%0Alines", format!("{proxy}\r\nX-User: ada"), 400),
    ] {
        assert_eq!(server.get(path, &headers).await.0, expected, "{path} {headers}");
    }
    let log = std::fs::read_to_string(log.path()).unwrap();
    assert!(log.contains(r#"user="ada" path="/api/records" filters="address=192.0.2.7:443""#), "{log}");
    assert!(log.contains(r#"user="eve" path="/api/report/links""#), "{log}");
    assert!(log.contains("wrong password source=127.0.0.1"), "{log}");
    assert_eq!(log.lines().count(), 4, "{log}");
}
