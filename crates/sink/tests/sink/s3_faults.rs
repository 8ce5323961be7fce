use std::time::{Duration, Instant};

use bytes::Bytes;
use crosstap_export::summary::Wanted;
use crosstap_sink::{Sink, read_minute, roll_up};
use crosstap_testkit::{S3Fault, S3Mock};

const TIMEOUT: Duration = Duration::from_millis(500);

fn start() -> (S3Mock, Sink) {
    let mock = S3Mock::start();
    let timeout = ("AWS_TIMEOUT".to_owned(), format!("{}ms", TIMEOUT.as_millis()));
    let sink = Sink::open_s3(S3Mock::SINK, mock.settings().into_iter().chain([timeout])).unwrap();
    (mock, sink)
}

fn file() -> Bytes {
    vec![7; 10_000].into()
}

#[tokio::test]
async fn every_request_outlasts_a_few_seconds_of_503() {
    let (mock, sink) = start();
    for path in ["a/read", "a/deleted"] {
        sink.put(path, file()).await.unwrap();
    }
    let until = Instant::now() + Duration::from_secs(4);
    mock.set_faults(move |_, _| (Instant::now() < until).then_some(S3Fault::Status(503)));
    let (read, folders, (), ()) = tokio::try_join!(
        sink.get("a/read"),
        sink.folders(""),
        sink.put("a/written", file()),
        sink.delete("a/deleted")
    )
    .unwrap();
    assert_eq!((read, folders), (file(), vec!["a".to_owned()]));
    assert_eq!(mock.keys(), ["a/read", "a/written"]);
}

#[tokio::test]
async fn a_request_that_hangs_is_made_again() {
    let (mock, sink) = start();
    let mut hangs = false;
    mock.set_faults(move |_, _| {
        hangs = !hangs;
        hangs.then_some(S3Fault::Hang)
    });
    sink.put("a", file()).await.unwrap();
    assert_eq!(sink.get("a").await.unwrap(), file());
    assert_eq!(sink.list("").await.unwrap(), ["a"]);
    sink.delete("a").await.unwrap();
    assert!(mock.keys().is_empty());
}

#[tokio::test]
async fn a_download_may_take_any_time_while_bytes_keep_coming() {
    let (mock, sink) = start();
    sink.put("a", file()).await.unwrap();
    mock.set_faults(|_, _| Some(S3Fault::Slow(2 * TIMEOUT)));
    assert_eq!(sink.get("a").await.unwrap(), file());
}

#[tokio::test]
async fn a_slow_upload_fails_only_beyond_its_allowance() {
    let (mock, sink) = start();
    mock.set_faults(|_, _| Some(S3Fault::Slow(2 * TIMEOUT)));
    let error = sink.try_put("a", file(), Duration::ZERO).await.unwrap_err().to_string();
    assert!(error.starts_with("cannot write s3://bucket/a: no answer"), "{error}");
    sink.try_put("a", file(), 100 * TIMEOUT).await.unwrap();
    sink.put("b", file()).await.unwrap();
}

#[tokio::test]
async fn a_refused_write_is_not_repeated() {
    let (mock, sink) = start();
    let mut first = true;
    mock.set_faults(move |_, _| std::mem::take(&mut first).then_some(S3Fault::Status(403)));
    assert!(sink.put("a", file()).await.unwrap_err().to_string().contains("403"));
}

#[tokio::test]
async fn a_listing_that_breaks_off_is_made_again_but_not_one_that_is_refused() {
    let (mock, sink) = start();
    mock.insert("a/b", b"");
    let mut is_cut = false;
    mock.set_faults(move |_, _| {
        is_cut = !is_cut;
        is_cut.then_some(S3Fault::CutShort)
    });
    assert_eq!(sink.list("a").await.unwrap(), ["a/b"]);
    assert_eq!(sink.folders("").await.unwrap(), ["a"]);

    let mock = S3Mock::start();
    let sink = Sink::open_s3(S3Mock::SINK, mock.settings()).unwrap();
    let mut first = true;
    mock.set_faults(move |_, _| std::mem::take(&mut first).then_some(S3Fault::Status(403)));
    assert!(sink.list("a").await.unwrap_err().to_string().contains("403"));
}

#[tokio::test]
async fn objects_that_only_mark_folders_are_no_files() {
    let mock = S3Mock::start();
    let sink = Sink::open_s3("s3://bucket/sink", mock.settings()).unwrap();
    let mut key = String::new();
    for folder in ["sink/", "summaries/", "1970-01-01/", "00/", "01/"] {
        key += folder;
        mock.insert(&key, b"");
    }
    assert!(read_minute(&sink, 1, Wanted::ALL).await.unwrap().problems.is_empty());
    assert_eq!(roll_up(&sink).await.unwrap(), 0);
    assert!(sink.entries("").await.unwrap().files.is_empty());
}

#[tokio::test]
async fn a_conflict_is_tried_again_and_never_means_that_the_file_exists() {
    let (mock, sink) = start();
    // More in a row than the client repeats a write by itself.
    let mut requests = 0;
    mock.set_faults(move |_, _| {
        requests += 1;
        (requests % 6 != 0).then_some(S3Fault::Status(409))
    });
    sink.put("a", file()).await.unwrap();
    assert!(sink.claim("b", file()).await.unwrap().is_some());
    let mut conflicts = false;
    mock.set_faults(move |_, _| {
        conflicts = !conflicts;
        conflicts.then_some(S3Fault::Status(409))
    });
    assert!(sink.claim("b", "another's".into()).await.unwrap().is_none());
    assert_eq!(sink.get("a").await.unwrap(), file());
    sink.delete("a").await.unwrap();
    assert_eq!(sink.list("").await.unwrap(), ["b"]);
}

#[tokio::test]
async fn keys_that_are_no_paths_fail_no_listing() {
    let mock = S3Mock::start();
    let sink = Sink::open_s3("s3://bucket/sink", mock.settings()).unwrap();
    for folder in ["sink", "sink/a"] {
        for name in ["/notes.txt", "./x", "../x", "..", "tab\there", "nul&#0;", "line&#10;break/x"] {
            mock.insert(&format!("{folder}/{name}"), b"");
        }
    }
    ["sink/a/b&amp;c", "sink/a/d/", "sink/a/d/e"].iter().for_each(|key| mock.insert(key, b""));
    assert_eq!(sink.list("").await.unwrap(), ["a/b&c", "a/d/e"]);
    let (top, inner) = (sink.entries("").await.unwrap(), sink.entries("a").await.unwrap());
    assert_eq!((top.files, top.folders), (vec![], vec!["a".to_owned()]));
    assert_eq!((inner.files, inner.folders), (vec!["a/b&c".to_owned()], vec!["a/d".to_owned()]));
}

/// Every address is the mock's, which also serves the credentials as objects.
#[tokio::test]
async fn a_containers_credentials_are_used_unless_another_source_is_set() {
    let (mock, token) = (S3Mock::start(), tempfile::NamedTempFile::new().unwrap());
    let endpoint = mock.settings().into_iter().find(|(name, _)| name == "AWS_ENDPOINT").unwrap().1;
    let keys = br#"{"AccessKeyId":"dummy","SecretAccessKey":"dummy","Token":"dummy","Expiration":"2999-01-01T00:00:00Z"}"#;
    mock.insert("container", keys);
    mock.insert("latest/meta-data/iam/security-credentials/", b"role");
    mock.insert("latest/meta-data/iam/security-credentials/role", keys);
    let container = [
        ("AWS_ENDPOINT", endpoint.clone()),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", format!("{endpoint}/container")),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token.path().display().to_string()),
    ];
    for other in [None, Some(("AWS_METADATA_ENDPOINT", endpoint))] {
        let (asked, requests) = std::sync::mpsc::channel();
        mock.set_faults(move |_, key| asked.send(key.to_owned()).ok().and(None));
        let settings = container.iter().chain(&other).map(|(name, value)| (name.to_string(), value.clone()));
        Sink::open_s3(S3Mock::SINK, settings).unwrap().put("a", file()).await.unwrap();
        assert_eq!(requests.try_iter().any(|key| key == "container"), other.is_none());
    }
}
