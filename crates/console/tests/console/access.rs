use base64::prelude::{BASE64_STANDARD, Engine};
use crosstap_console::{Console, ConsoleError, Options};
use crosstap_sink::Sink;

use crate::server::Server;

#[tokio::test]
async fn without_a_password_it_answers_only_as_localhost() {
    let server = Server::start(None, None).await;
    for (headers, expected) in [
        ("Host: localhost:8470", 200),
        ("Host: 127.0.0.1", 200),
        ("Host: [::1]:8470", 200),
        ("Host: console.example", 403),
        ("Host: localhost.example", 403),
        ("Accept: */*", 403),
        ("Host: localhost\r\nSec-Fetch-Site: cross-site", 403),
    ] {
        assert_eq!(server.get("/api/records", headers).await.0, expected, "{headers}");
    }
    let (status, page) = server.get("/", "Host: localhost\r\nSec-Fetch-Site: cross-site").await;
    assert!(status == 200 && page.contains("default-src 'self'"), "a shared link opens: {page}");
}

#[tokio::test]
async fn without_a_password_every_path_needs_the_token_in_the_printed_address() {
    let (server, other) = (Server::start(None, None).await, Server::start(None, None).await);
    for path in ["", "app.js", "api/records", "api/report/loss", "api/status", "api/sink", "metrics"] {
        for (root, expected) in
            [(server.address_and_root().1, 200), (other.address_and_root().1, 403), ("", 403)]
        {
            assert_eq!(
                server.get_absolute(&format!("/{root}{path}"), "Host: localhost").await.0,
                expected,
                "{root}{path}"
            );
        }
    }
}

#[tokio::test]
async fn with_a_password_every_path_needs_it() {
    let server = Server::start(Some("correct:horse battery"), None).await;
    let with = |credentials| {
        format!("Host: console.example\r\nAuthorization: Basic {}", BASE64_STANDARD.encode(credentials))
    };
    for path in ["/", "/api/records", "/api/report/loss", "/api/status", "/api/sink"] {
        assert_eq!(server.get(path, "Host: localhost").await.0, 401);
        assert_eq!(server.get(path, &with("anyone:correct")).await.0, 401);
        assert_eq!(server.get(path, &with("anyone:correct:horse battery")).await.0, 200);
    }
}

#[tokio::test]
async fn it_refuses_to_start_exposed() {
    let dir = tempfile::tempdir().unwrap();
    let bind = async |listen: &str, password: Option<&str>| {
        let (sink, listen) = (Sink::open(dir.path().to_str().unwrap()).unwrap(), listen.parse().unwrap());
        Console::bind(Options {
            sink,
            search: None,
            listen,
            password: password.map(String::from),
            proxy: None,
            status: None,
            open: None,
            packets: None,
        })
        .await
    };
    assert!(matches!(bind("0.0.0.0:0", None).await, Err(ConsoleError::Exposed(_))));
    assert!(matches!(bind("127.0.0.1:0", Some("")).await, Err(ConsoleError::WeakPassword)));
}

#[tokio::test]
async fn a_bad_parameter_is_named() {
    let server = Server::start(None, None).await;
    for (path, cause) in [
        ("/api/records?address=10.0.0.300", "10.0.0.300"),
        ("/api/report/loss?from=yesterday", "yesterday"),
        ("/api/report/loss?help", "--help"),
        ("/api/report/handshakes?by=link", "only the loss and rtt reports"),
    ] {
        let (status, answer) = server.get(path, "Host: localhost").await;
        assert!(status == 400 && answer.contains(cause), "{answer}");
    }
}

#[tokio::test]
async fn wrong_passwords_are_answered_slowly_and_lock_nobody_out() {
    let server = Server::start(Some("correct horse battery"), None).await;
    let with = |password| format!("Authorization: Basic {}", BASE64_STANDARD.encode(format!(":{password}")));
    let (wrong, began) = (with("guess"), std::time::Instant::now());
    let guesses =
        futures::future::join_all((0..40).map(async |_| (server.get("/", &wrong).await.0, began.elapsed())));
    let user = async { (server.get("/", &with("correct horse battery")).await.0, began.elapsed()) };
    let (guesses, (status, waited)) = tokio::join!(biased; guesses, user);
    assert!(guesses.iter().all(|(status, waited)| *status == 401 && waited.as_secs() >= 1));
    assert!(status == 200 && guesses.iter().any(|guess| waited < guess.1), "the user waited for the guesses");
}

#[tokio::test]
async fn more_guesses_than_there_are_connections_end_no_users_request() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let server = Server::start(Some("correct horse battery"), None).await;
    let begin = async |password: &str, end: &str| {
        let mut stream = tokio::net::TcpStream::connect(server.address_and_root().0).await.unwrap();
        let secret = BASE64_STANDARD.encode(format!(":{password}"));
        stream
            .write_all(format!("GET / HTTP/1.0\r\nAuthorization: Basic {secret}\r\n{end}").as_bytes())
            .await
            .unwrap();
        stream
    };
    let (mut user, mut guesses) = (begin("correct horse battery", "").await, Vec::new());
    for _ in 0..80 {
        guesses.push(begin("guess", "\r\n").await);
        assert_eq!(server.get("/", "Accept: */*").await.0, 401);
    }
    let mut answer = String::new();
    _ = user.write_all(b"\r\n").await;
    _ = user.read_to_string(&mut answer).await;
    assert!(answer.contains(" 200 "), "the user was cut off");
}

#[tokio::test]
async fn only_the_password_earns_the_cookie_and_that_opens_nothing() {
    let server = Server::start(Some("correct horse battery"), None).await;
    let login = format!("Authorization: Basic {}", BASE64_STANDARD.encode(":correct horse battery"));
    let (_, answer) = server.get("/", &login).await;
    let cookie = answer.split_once("set-cookie: ").unwrap().1.split_once(';').unwrap().0;
    let (status, answer) = server.get("/", &format!("Cookie: {cookie}")).await;
    assert!(status == 401 && !answer.contains("set-cookie"), "{answer}");
}
