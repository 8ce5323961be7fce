//! A shipper and retention, under damage to the cursor, unmounts and kills at any point.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fs;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::task::Poll;

use bytes::Bytes;
use crosstap_export::layout::{RECORDS, minute_of, minute_start};
use crosstap_export::{Exporter, Labels, seal};
use crosstap_sink::{Block, Expirer, Retention};
use crosstap_testkit::{PushWhole, RecordMaker};
use rand::prelude::*;

use super::*;
use crate::lines::Lines;
use crate::target::{DeliveryFailure, Packer};

const START: u64 = 29_500_000;

/// A target that keeps its batches, and counts them with their repeats.
#[derive(Default)]
struct Kept(RefCell<BTreeSet<Bytes>>, Cell<usize>);

impl Target for Kept {
    type Packer = Lines;

    async fn send(&self, lines: &mut Bytes) -> Result<Option<Block>, DeliveryFailure> {
        self.0.borrow_mut().insert(lines.clone());
        self.1.update(|count| count + 1);
        Ok(None)
    }
}

struct Rig {
    dir: tempfile::TempDir,
    sink: Sink,
    maker: RecordMaker,
    published: BTreeSet<Bytes>,
    target: Kept,
}

impl Rig {
    fn new() -> Rig {
        let dir = tempfile::tempdir().unwrap();
        let sink = Sink::open(dir.path().join("sink").to_str().unwrap()).unwrap();
        Rig { dir, sink, maker: RecordMaker::new(1, 4), published: BTreeSet::new(), target: Kept::default() }
    }

    fn place(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Publishes a file with one record.
    async fn add(&mut self, minute: u64) {
        self.add_spanning(&[minute]).await
    }

    /// Publishes a file with a record in each of these minutes of one day.
    async fn add_spanning(&mut self, minutes: &[u64]) {
        let labels = Arc::new(Labels::new(self.maker.tap_names_and_sites(), Default::default()));
        let (mut exporter, mut line) = (Exporter::new(labels.clone()), Lines::default());
        for minute in minutes {
            self.maker.time = minute_start(START + minute);
            let record = self.maker.next().unwrap();
            exporter.push_whole(&record);
            line.push(&record, &labels);
        }
        self.published.insert(line.finish(""));
        self.sink
            .put_all(seal(&format!("analyze-0-{}", self.published.len()), vec![exporter.cut()]))
            .await
            .unwrap();
    }

    async fn shipper(&self, share: &str, follows: bool) -> anyhow::Result<(Shipper, Registration)> {
        let options = Options {
            name: Some("one".into()),
            share: share.parse().unwrap(),
            from: Some(minute_start(START)),
            follows,
            files_at_once: 1,
            selection: crate::Selection::ALL.into(),
            rate: None,
            keep: None,
            cure: None,
        };
        let destination = Destination::all_in("clickhouse://unused")?.remove(0);
        let shipper = Shipper::new(&self.sink.pinned().await?, destination, options, Default::default())?;
        let registration = shipper.registration(&shipper.cursor.standing().await?, Some(START))?;
        Ok((shipper, registration))
    }

    /// Makes a single pass, and calls `meanwhile` each time that it waits. If that breaks, the shipper is killed.
    async fn ship(&self, mut meanwhile: impl FnMut(usize) -> ControlFlow<()>) -> anyhow::Result<()> {
        let (shipper, registration) = self.shipper("1/1", false).await?;
        let (mut pass, mut waits) = (Box::pin(shipper.ship(&self.target, None, &registration)), 0..);
        std::future::poll_fn(|context| match pass.as_mut().poll(context) {
            Poll::Pending if meanwhile(waits.next().unwrap()).is_break() => {
                Poll::Ready(Err(anyhow::anyhow!("killed")))
            }
            state => state,
        })
        .await
    }

    async fn ship_all(&self) {
        self.ship(|_| ControlFlow::Continue(())).await.unwrap();
        assert!(self.has_all());
    }

    fn has_all(&self) -> bool {
        *self.target.0.borrow() == self.published
    }

    /// Lets retention delete what it may of the first ten minutes.
    async fn expire(&self) {
        let retention = Retention { records: Some(Duration::from_secs(60)), summaries: None };
        Expirer::new(retention).sweep(&self.sink, START + 100).await.unwrap();
    }
}

#[tokio::test]
async fn a_pass_whose_sink_is_unmounted_at_any_request_delivers_all_or_says_why_not() {
    for unmount_at in 0.. {
        let (mut rig, mut is_unmounted) = (Rig::new(), false);
        for minute in [0, 0, 2000] {
            rig.add(minute).await;
        }
        let unmount = |wait| {
            if wait == unmount_at {
                fs::rename(rig.place("sink"), rig.place("away")).unwrap();
                // What was written before the first mount makes the mount point look like a sink.
                fs::create_dir_all(rig.place("sink").join(RECORDS)).unwrap();
                is_unmounted = true;
            }
            ControlFlow::Continue(())
        };
        match rig.ship(unmount).await {
            Ok(()) => assert!(rig.has_all(), "at request {unmount_at}"),
            Err(error) => assert!(error.is::<Replaced>(), "{error}"),
        }
        if !is_unmounted {
            return assert!(rig.has_all());
        }
        assert_eq!(rig.sink.list("").await.unwrap(), [""; 0]);
        fs::remove_dir_all(rig.place("sink")).unwrap();
        fs::rename(rig.place("away"), rig.place("sink")).unwrap();
        rig.ship_all().await;
    }
}

#[tokio::test]
async fn retention_deletes_nothing_undelivered_through_kills_and_damage_and_all_once_it_is_delivered() {
    let (mut rig, mut rng) = (Rig::new(), SmallRng::seed_from_u64(1));
    for minute in 0..80 {
        rig.add(minute).await;
    }
    rig.ship_all().await;
    for _ in 0..150 {
        rig.add(rng.random_range(0..10)).await;
        let registration = rig.sink.entries("shippers/one").await.unwrap().files;
        let receipts = rig.sink.list("shippers/one/connections").await.unwrap();
        let file =
            rig.sink.location(registration.iter().chain(receipts.iter().take(10)).choose(&mut rng).unwrap());
        // A killed shipper's last request may still delete a mark.
        let mut bytes = fs::read(&file).unwrap_or_default();
        match rng.random_range(0..6) {
            0 => registration.iter().for_each(|path| _ = fs::remove_file(rig.sink.location(path))),
            1 => _ = fs::remove_file(file),
            2 => fs::write(file, "").unwrap(),
            3 => {
                bytes.choose_mut(&mut rng).into_iter().for_each(|byte| *byte ^= 1 << rng.random_range(0..8));
                fs::write(file, bytes).unwrap();
            }
            _ => {
                let kill_at = rng.random_range(0..120);
                _ =
                    rig.ship(|wait| {
                        if wait == kill_at { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
                    })
                    .await;
            }
        }
        rig.expire().await;
    }
    rig.ship_all().await;
    rig.expire().await;
    assert!(rig.sink.list(RECORDS).await.unwrap().len() <= 70);
}

#[tokio::test(start_paused = true)]
async fn a_late_file_is_delivered_in_time_from_any_folder_and_a_rewritten_one_is_not() {
    let (mut rig, target) = (Rig::new(), Kept::default());
    let now = minute_of(crosstap_host::clock::wall_time().as_capture()) - START;
    for minute in (0..60).map(|age| now - 20 * age).chain((1..6).map(|days| now + 1440 * days)) {
        rig.add(minute).await;
    }
    let (shipper, registration) = rig.shipper("1/1", true).await.unwrap();
    let (lap_s, yesterday) = (rig.published.len() as u64 / 3 + 1, now - (START + now) % 1440 - 1440);
    let script = async {
        for (files, within_s) in [
            (vec![], 1),
            (vec![vec![now], vec![now + 1], vec![yesterday, yesterday + 500]], 1),
            (vec![vec![now - 160]], 5),
            (vec![vec![7], vec![yesterday + 3, yesterday + 4], vec![now + 1440]], 2 * lap_s),
        ] {
            for path in rig.sink.list(RECORDS).await.unwrap() {
                rig.sink.put(&path, rig.sink.get(&path).await.unwrap()).await.unwrap();
            }
            for minutes in &files {
                rig.add_spanning(minutes).await;
            }
            tokio::time::sleep(Duration::from_secs(within_s)).await;
            assert_eq!([target.0.borrow().len(), target.1.get()], [rig.published.len(); 2], "{files:?}");
        }
        shipper.stop();
    };
    tokio::join!(shipper.ship(&target, None, &registration), script).0.unwrap();
}

#[tokio::test]
async fn shares_divide_the_files_and_their_number_can_change() {
    let mut rig = Rig::new();
    for _ in 0..60 {
        rig.add(0).await;
    }
    for share in ["1/2", "1/3", "2/3", "3/3"] {
        let ((shipper, registration), before) =
            (rig.shipper(share, false).await.unwrap(), rig.target.1.get());
        shipper.ship(&rig.target, None, &registration).await.unwrap();
        assert!(rig.target.1.get() > before);
    }
    assert!(rig.has_all() && rig.target.1.get() == 60);
}
