use std::time::{Duration, SystemTime};

use bytes::Bytes;
use crosstap_export::{Exporter, Labels, SMALL_FILE_BYTES, seal};
use crosstap_sink::{Hang, Sink, off_thread, read_records};
use crosstap_testkit::{PushWhole, RecordMaker, S3Server};

async fn stores_lists_and_reads(sink: Sink) {
    let maker = RecordMaker::new(1, 5);
    let mut exporter = Exporter::new(Labels::new(maker.tap_names_and_sites(), Default::default()).into());
    // The file is too large to be fetched with its footer.
    const RECORDS: usize = 10_000;
    maker.take(RECORDS).for_each(|record| exporter.push_whole(&record));
    assert!(sink.list("").await.unwrap().is_empty());
    let files = seal("n1-0-1", vec![exporter.cut()]);
    for file in files.iter().chain(&files) {
        sink.put(&file.path, file.bytes.clone()).await.unwrap();
    }
    assert_eq!(sink.list("connections").await.unwrap(), ["connections/2027-01-15/08/00/n1-0-1.1m.parquet"]);
    assert_eq!(sink.folders("connections").await.unwrap(), ["connections/2027-01-15"]);
    assert_eq!(sink.list("").await.unwrap().len(), files.len());
    assert!(
        sink.list("nothing").await.unwrap().is_empty() && sink.folders("nothing").await.unwrap().is_empty()
    );
    let (mut read, mut labels) = (0, Labels::default());
    read_records(&sink, &mut labels, |_| read += 1).await.unwrap();
    assert_eq!((read, labels.tap_count()), (RECORDS, 5));
    let (reader, path) = (sink.clone(), files[0].path.clone());
    let in_parts = off_thread(move || {
        let mut read = 0;
        reader.record_file_in_parts(&path)?.decode_all(&mut Labels::default(), |_| read += 1).map(|()| read)
    });
    assert!(files[0].bytes.len() as u64 > SMALL_FILE_BYTES);
    assert_eq!(in_parts.await.unwrap(), RECORDS);

    sink.put("connections/foreign.parquet", Bytes::from_static(b"PAR1")).await.unwrap();
    let error = read_records(&sink, &mut labels, drop).await.unwrap_err().to_string();
    assert!(error.contains("connections/foreign.parquet") && error.contains("damaged"), "{error}");
    for _ in 0..2 {
        sink.delete("connections/foreign.parquet").await.unwrap();
    }
    assert!(sink.get("connections/foreign.parquet").await.unwrap_err().is_not_found());

    let claim = |run: &'static str| sink.claim("claimed", run.into());
    let first = claim("a").await.unwrap();
    assert!(first.is_some() && claim("b").await.unwrap().is_none());
    sink.delete("claimed").await.unwrap();
    assert!(claim("c").await.unwrap().is_some());
}

#[tokio::test]
async fn a_directory_is_a_sink() {
    let dir = tempfile::tempdir().unwrap();
    let sink = Sink::open(dir.path().join("new sink").to_str().unwrap()).unwrap();
    tokio::spawn(stores_lists_and_reads(sink)).await.unwrap();
}

#[tokio::test]
async fn a_file_that_is_written_again_tells_how_long_it_has_been_there() {
    let (dir, hour) = (tempfile::tempdir().unwrap(), Duration::from_secs(3600));
    let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
    let put = || sink.try_put_again("a", "bytes".into(), Duration::ZERO);
    assert!(put().await.unwrap() < hour);
    std::fs::File::open(dir.path().join("a")).unwrap().set_modified(SystemTime::now() - 2 * hour).unwrap();
    for _ in 0..2 {
        assert!((hour..3 * hour).contains(&put().await.unwrap()));
    }
}

#[tokio::test]
async fn a_file_is_dated_by_when_it_appeared_and_not_by_when_its_writing_began() {
    let dir = tempfile::tempdir().unwrap();
    let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
    for _ in 0..20 {
        sink.put("a", vec![0; 4 << 20].into()).await.unwrap();
        assert!(sink.modified("a").await.unwrap() >= dir.path().metadata().unwrap().modified().unwrap());
    }
}

#[tokio::test]
async fn an_s3_prefix_is_a_sink() {
    let Some(server) = S3Server::start() else { return };
    let address = format!("s3://{}/some/prefix/", S3Server::BUCKET);
    stores_lists_and_reads(Sink::open_s3(&address, server.settings()).unwrap()).await;

    let renamed = server
        .settings()
        .into_iter()
        .map(|(key, value)| (if key == "AWS_ENDPOINT" { "AWS_ENDPOINT_URL_S3".into() } else { key }, value));
    Sink::open_s3(&address, renamed).unwrap().put("b", Bytes::new()).await.unwrap();

    let wrong_key = server.settings().into_iter().chain([("AWS_SECRET_ACCESS_KEY".into(), "wrong".into())]);
    let error =
        Sink::open_s3(&address, wrong_key).unwrap().put("a", Bytes::new()).await.unwrap_err().to_string();
    assert!(error.starts_with("cannot write s3://records/some/prefix/a"), "{error}");
}

/// Opening makes no request, so these reach nothing.
#[test]
fn a_bad_address_or_missing_credentials_are_named_at_once() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let file = file.path().to_str().unwrap();
    let endpoint = [("AWS_ENDPOINT".to_owned(), "http://127.0.0.1:1".to_owned())];
    for (opened, expected) in [
        (Sink::open_s3("s3://bucket/prefix", endpoint), "AWS_ACCESS_KEY_ID"),
        (Sink::open_s3("gs://bucket", []), "s3://bucket/prefix"),
        (Sink::open(file), file),
        (Sink::open_existing(file), "not a directory"),
        (Sink::open_existing(&format!("{file}-missing")), "No such file"),
    ] {
        let error = opened.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn a_directory_without_its_marker_is_neither_written_nor_taken_for_empty() {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().join("sink");
    let sink = Sink::open_marked(root.to_str().unwrap(), Some(".marker".into())).unwrap();
    let is_away = async || {
        assert!(!sink.put("a/b", Bytes::new()).await.unwrap_err().is_not_found());
        assert!(!sink.get("a/b").await.unwrap_err().is_not_found());
        assert!(sink.delete("a/b").await.is_err() && sink.list("a").await.is_err());
    };
    is_away().await;
    assert!(!root.exists());
    std::fs::create_dir(&root).unwrap();
    is_away().await;
    assert_eq!(std::fs::read_dir(&root).unwrap().count(), 0);
    std::fs::write(root.join(".marker"), "").unwrap();
    sink.put("a/b", Bytes::new()).await.unwrap();
    assert_eq!(sink.list("").await.unwrap(), ["a/b"]);
}

#[tokio::test]
async fn a_listing_leaves_out_hidden_files_but_fails_on_one_that_cannot_be_examined() {
    let dir = tempfile::tempdir().unwrap();
    let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
    for path in ["a/b", "a/._b", "a/.Trashes/b"] {
        sink.put(path, Bytes::new()).await.unwrap();
    }
    assert_eq!(sink.list("a").await.unwrap(), ["a/b"]);
    std::os::unix::fs::symlink(dir.path().join("gone"), dir.path().join("a/linked")).unwrap();
    assert_eq!(sink.folders("a").await.unwrap(), ["a/linked"]);
    for error in [sink.list("").await.unwrap_err(), sink.folders("a/linked").await.unwrap_err()] {
        assert!(error.to_string().contains("a/linked"), "{error}");
    }
}

#[tokio::test]
async fn a_link_that_leads_nowhere_fails_only_those_who_follow_it_and_never_passes_for_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
    sink.put("a/sound.parquet", Bytes::new()).await.unwrap();
    for link in ["a/linked.parquet", "b"] {
        std::os::unix::fs::symlink(dir.path().join("away"), dir.path().join(link)).unwrap();
    }
    assert_eq!(sink.list("a").await.unwrap(), ["a/linked.parquet", "a/sound.parquet"]);
    for error in [
        sink.get("a/linked.parquet").await.unwrap_err(),
        sink.get("b/c/d").await.unwrap_err(),
        sink.list("b/c").await.unwrap_err(),
    ] {
        assert!(!error.is_not_found() && error.to_string().contains("leads nowhere"), "{error}");
    }
    assert!(sink.get("a/deleted.parquet").await.unwrap_err().is_not_found());
}

#[tokio::test]
async fn every_request_of_a_reader_fails_while_its_sink_is_away_or_swapped() {
    const FILE: &str = "connections/day/file";
    let dir = tempfile::tempdir().unwrap();
    let [root, away] = ["sink", "away"].map(|name| dir.path().join(name));
    let address = root.to_str().unwrap();
    Sink::open(address).unwrap().put(FILE, Bytes::new()).await.unwrap();
    let sink = Sink::open_for_reading(address).await.unwrap();
    let assert_away = async || {
        for error in [
            sink.get(FILE).await.unwrap_err(),
            sink.footer(FILE).await.err().unwrap(),
            sink.modified(FILE).await.unwrap_err(),
            sink.list("connections/day").await.unwrap_err(),
            sink.folders("connections").await.unwrap_err(),
            sink.put("shippers/a", Bytes::new()).await.unwrap_err(),
            sink.delete(FILE).await.unwrap_err(),
        ] {
            assert!(!error.is_not_found() && error.to_string().contains("unmounted"), "{error}");
        }
    };
    std::fs::rename(&root, &away).unwrap();
    std::fs::create_dir(&root).unwrap();
    assert_away().await;
    assert!(sink.pinned().await.is_err());
    std::fs::create_dir(root.join("connections")).unwrap();
    assert_away().await;
    assert!(!sink.pinned().await.unwrap().continues(&sink));

    std::fs::remove_dir_all(&root).unwrap();
    std::fs::rename(&away, &root).unwrap();
    assert_eq!(sink.list("").await.unwrap(), [FILE]);
    assert!(sink.pinned().await.unwrap().continues(&sink));
    std::fs::rename(root.join("connections"), &away).unwrap();
    assert_away().await;
}

#[test]
fn a_write_to_a_directory_that_is_given_up_frees_its_bytes_and_leaves_no_file() {
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
    let dir = tempfile::tempdir().unwrap();
    let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
    let (release, released) = std::sync::mpsc::channel::<()>();
    runtime.spawn_blocking(move || released.recv());
    runtime.block_on(async {
        let bytes = Bytes::from_iter((0..1 << 20).map(|at: u32| (at % 251) as u8));
        assert!(futures::FutureExt::now_or_never(sink.try_put("a", bytes.clone(), Duration::ZERO)).is_none());
        assert!(bytes.is_unique(), "the write keeps the file");
        assert_eq!(sink.busy_threads(), 1);
        drop(release);
        for len in [0, 1, bytes.len() - 1, bytes.len()] {
            sink.try_put("b", bytes.slice(..len), Duration::ZERO).await.unwrap();
            assert!(sink.get("b").await.unwrap() == bytes[..len]);
        }
        assert_eq!(dir.path().read_dir().unwrap().count(), 1);
    });
}

#[test]
fn a_request_that_hangs_is_given_up_and_its_thread_counts_against_the_next() {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().max_blocking_threads(1).build().unwrap();
    let dir = tempfile::tempdir().unwrap();
    let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
    let (release, released) = std::sync::mpsc::channel::<()>();
    runtime.spawn_blocking(move || released.recv());
    runtime.block_on(async {
        let list = async |limit, threads| sink.guarded(limit, threads, sink.list("")).await.err();
        for hang in [Hang::Silent, Hang::Silent, Hang::Crowded] {
            assert_eq!(list(Duration::from_millis(1), 2).await, Some(hang));
        }
        drop(release);
        assert_eq!(list(Duration::MAX, 3).await, None);
    });
}
