use std::fs;

use crosstap_cluster::state::SinkId;
use crosstap_export::layout;
use tempfile::TempDir;
use tokio::sync::mpsc::UnboundedReceiver;

use super::*;
use crate::handle::DriverEvent;

/// Only a test that has failed waits this long.
const LIMIT: Duration = Duration::from_secs(60);

/// A node that publishes to `records`, and what it tells its logic.
async fn start(dir: &TempDir) -> (NodeSink, UnboundedReceiver<DriverEvent>) {
    let (path, (logic, events)) = (dir.path().join("records"), Handle::new());
    fs::create_dir_all(path.join("lost+found")).unwrap();
    let address = path.display().to_string();
    let sink = NodeSink::open(&address, "n1", [1; 16], dir.path(), logic).unwrap();
    sink.prepare_move(&address, &[]).await.unwrap();
    sink.follow(SinkUse { id: SinkId::FIRST, address, is_shared: true });
    assert_eq!(sink.leave_mark(7).await, MarkOutcome::Written);
    (sink, events)
}

async fn publishes(sink: &NodeSink) -> bool {
    sink.publish("file".into(), Bytes::new(), Duration::ZERO, false, CaptureTime::ZERO).await.is_some()
}

async fn wait_for_serial(dir: &TempDir, count: u64) {
    let began = Instant::now();
    let note = dir.path().join("sink-serial");
    while !fs::read_to_string(&note).is_ok_and(|text| text.ends_with(&format!("\n0 {count}\n"))) {
        assert!(began.elapsed() < LIMIT, "the serial number was not raised");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_sink_that_is_rolled_back_in_place_is_checked_anew_and_vouches_for_no_node() {
    let dir = TempDir::new().unwrap();
    let (sink, mut events) = start(&dir).await;
    let serial = dir.path().join("records/nodes/n1.serial");
    fs::write(&serial, "0 5\n").unwrap();
    assert!(publishes(&sink).await);
    wait_for_serial(&dir, 6).await;
    fs::remove_file(serial.with_file_name("n1.0-6.serial")).unwrap();
    fs::write(&serial, "0 5\n").unwrap();
    publishes(&sink).await;
    let event = timeout(LIMIT, events.recv()).await.unwrap();
    assert!(matches!(event, Some(DriverEvent::Input(Input::Sink(SinkEvent::Swapped)))));
    sink.follow(SinkUse { id: SinkId::FIRST, address: sink.files().address().into(), is_shared: false });
    assert!(sink.answer("n1", 7).await.is_none(), "it vouches before it has looked");
    assert_eq!(sink.leave_mark(8).await, MarkOutcome::InOlderCopy);
    assert!(sink.answer("n1", 8).await.unwrap().objects && sink.answer("n2", 8).await.is_none());
}

#[tokio::test]
async fn a_late_summary_takes_the_digests_of_its_minute_away() {
    let dir = TempDir::new().unwrap();
    let (sink, _events) = start(&dir).await;
    let digest = |span| format!("summaries/1970-01-01/{span}-00000000.digest");
    for span in ["0000-10m", "0000-60m", "0010-10m"] {
        sink.files().put(&digest(span), Bytes::new()).await.unwrap();
    }
    let (path, present) = ("summaries/1970-01-01/00/03/n1-0-1-1.summary", CaptureTime::from_secs(7200));
    sink.publish(path.into(), Bytes::new(), Duration::ZERO, false, present).await.unwrap();
    assert_eq!(sink.files().entries("summaries/1970-01-01").await.unwrap().files, [digest("0010-10m")]);
}

#[tokio::test]
async fn a_running_node_renews_its_mark_so_that_no_cluster_is_founded_beside_it() {
    let dir = TempDir::new().unwrap();
    let (sink, _events) = start(&dir).await;
    let mark = dir.path().join("records").join(marks::mark_path("n1"));
    fs::remove_file(&mark).unwrap();
    tokio::spawn(sink.clone().watch(Duration::ZERO));
    let began = Instant::now();
    while !mark.exists() {
        assert!(began.elapsed() < LIMIT, "the mark was not renewed");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(sink.answer("n1", 7).await.unwrap().sees_mark);
}

#[tokio::test]
async fn a_mount_that_is_swapped_for_a_copy_in_a_moment_gets_no_records_until_it_is_checked() {
    let dir = TempDir::new().unwrap();
    let (sink, mut events) = start(&dir).await;
    assert!(publishes(&sink).await && events.is_empty());
    wait_for_serial(&dir, 1).await;
    let [own, copy, gone] = ["records", "copy", "gone"].map(|name| dir.path().join(name));
    assert!(std::process::Command::new("cp").arg("-a").args([&own, &copy]).status().unwrap().success());
    fs::rename(&own, gone).unwrap();
    fs::rename(copy, &own).unwrap();
    assert!(own.join(layout::marker_name(&[1; 16])).exists());
    let begun_before_the_check =
        sink.publish("file".into(), Bytes::new(), Duration::ZERO, false, CaptureTime::ZERO);
    assert!(!publishes(&sink).await, "it publishes to a copy that no other node has");
    assert!(matches!(events.try_recv(), Ok(DriverEvent::Input(Input::Sink(SinkEvent::Swapped)))));

    assert_eq!(sink.leave_mark(8).await, MarkOutcome::Written);
    assert!(begun_before_the_check.await.is_none());
    assert!(publishes(&sink).await && events.is_empty());
}

#[tokio::test]
async fn no_cluster_moves_into_anothers_sink() {
    let dir = TempDir::new().unwrap();
    let (sink, _events) = start(&dir).await;
    let (files, address) = (sink.files(), sink.files().address().to_owned());
    let all = async || (files.list("").await.unwrap(), files.hidden_names().await.unwrap());
    let (before, other) =
        (all().await, NodeSink::open("other", "n1", [2; 16], dir.path(), Handle::new().0).unwrap());
    let refusal = other.prepare_move(&address, &["n1".into()]).await.unwrap_err().to_string();
    assert!(refusal.contains("another cluster has used"), "{refusal}");
    assert_eq!(all().await, before);
    sink.prepare_move(&address, &[]).await.unwrap();
}

#[tokio::test]
async fn a_move_takes_the_shippers_along_or_else_holds_what_is_copied() {
    let dir = TempDir::new().unwrap();
    let (sink, _events) = start(&dir).await;
    sink.files().put("shippers/kafka/registered", "text".into()).await.unwrap();
    let move_to = async |name: &str| {
        let address = dir.path().join(name).display().to_string();
        sink.prepare_move(&address, &[]).await.unwrap();
        let new = Sink::open_existing(&address).unwrap();
        [new.list("shippers").await.unwrap().len(), new.list("expired").await.unwrap().len()]
    };
    assert_eq!(move_to("second").await, [1, 0]);
    fs::rename(dir.path().join("records"), dir.path().join("away")).unwrap();
    assert_eq!(move_to("third").await, [0, 1]);
}

#[test]
fn slashes_make_no_other_sink() {
    let addresses = ["/srv//a/./b/", "s3://bucket/prefix/"].map(plain_address);
    assert_eq!(addresses, ["/srv/a/b", "s3://bucket/prefix"]);
}

#[tokio::test]
async fn a_lone_node_publishes_beside_a_claim_but_not_once_a_copy_holds_its_seat() {
    let dir = TempDir::new().unwrap();
    let (sink, _events) = start(&dir).await;
    let (files, path) = (sink.files(), Seat::path(&sink.marker_name()));
    let seat = |text: &str| Seat::parse(&crosstap_host::sealed::seal(text.as_bytes()));
    sink.publish_from(Some(seat("5 true 1")));
    assert!(publishes(&sink).await);
    for (found, goes_on) in [("6 true 1", true), ("4 true 2", true), ("6 false 2", true), ("6 true 2", false)]
    {
        files.delete("file").await.unwrap();
        files.put(&path, seat(found).bytes()).await.unwrap();
        assert_eq!([publishes(&sink).await, files.get("file").await.is_ok()], [goes_on; 2], "{found}");
    }
}
