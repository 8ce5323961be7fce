//! What retention deletes, and what readers say afterwards.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crosstap_export::layout::{DAY_MINUTES, RECORDS, SUMMARIES, minute_folder, minute_start};
use crosstap_export::{
    CommitName, EarlierCommit, ExportFile, Exporter, Labels, PrefixGroups, late_gaps, seal,
};
use crosstap_record::{LateGap, Record};
use crosstap_report::{RecordFilter, ReportKind, find_records, report};
use crosstap_sink::{
    Expirer, MinuteWalk, Receipt, Registration, Retention, ShipperCursor, ShipperList, Sink, Swept,
    WalkOrder, digest_all, hold_copied_records, list_late_gaps, reopen_expired_minutes,
};
use crosstap_testkit::{PushWhole, RecordMaker, S3Fault, S3Mock};
use futures::TryStreamExt;
use tempfile::TempDir;

use crate::fixture::options;

/// 2027-01-15 00:00. The tests count their minutes from here.
const START: u64 = 20_833 * DAY_MINUTES;
/// With the 62 minutes that are kept to spare, a period of one hour keeps so many.
const KEPT_FOR_AN_HOUR: u64 = 122;

/// A commit with a record in each of the minutes, and a gap of one tap before them.
fn commit(minutes: Range<u64>, gap: Range<u64>) -> Vec<ExportFile> {
    named_commit(&format!("analyze-{}-{}", minutes.start, minutes.end), minutes, gap)
}

fn named_commit(name: &str, minutes: Range<u64>, gap: Range<u64>) -> Vec<ExportFile> {
    let maker = RecordMaker::new(1, 3);
    let mut exporter =
        Exporter::new(Arc::new(Labels::new(maker.tap_names_and_sites(), PrefixGroups::default())));
    let time = |minute| minute_start(START + minute);
    for (time, record) in minutes.clone().map(time).zip(maker) {
        exporter.push_whole(&Record { first_seen: time, last_seen: time, ..record });
    }
    if !gap.is_empty() {
        exporter.note_gap(0, time(gap.start)..time(gap.end));
    }
    seal(name, vec![exporter.cut()])
}

fn commits(minutes: Range<u64>) -> Vec<ExportFile> {
    minutes.flat_map(|minute| commit(minute..minute + 1, 0..0)).collect()
}

fn directory(files: Vec<ExportFile>) -> (TempDir, Sink) {
    let dir = tempfile::tempdir().unwrap();
    for ExportFile { path, bytes } in files {
        let path = dir.path().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).and_then(|()| std::fs::write(path, bytes)).unwrap();
    }
    let sink = Sink::open(dir.path().to_str().unwrap()).unwrap();
    (dir, sink)
}

/// Zero hours is for ever.
fn keeping(record_hours: u64, summary_hours: u64) -> Expirer {
    let period = |hours| (hours > 0).then(|| Duration::from_secs(3600 * hours));
    Expirer::new(Retention { records: period(record_hours), summaries: period(summary_hours) })
}

/// The first minutes that have a folder of records and of summaries.
async fn oldest(sink: &Sink) -> [u64; 2] {
    let first = async |root| MinuteWalk::new(sink, root, 0..u64::MAX, WalkOrder::OldestFirst).next().await;
    [first(RECORDS).await, first(SUMMARIES).await].map(|minute| minute.unwrap().unwrap() - START)
}

/// The numbers of records and of problems that a look-up of everything gives.
async fn look_up(sink: &Sink) -> (usize, usize) {
    let search = find_records(sink, RecordFilter::default(), WalkOrder::OldestFirst).unwrap();
    let found: Vec<_> = search.try_collect().await.unwrap();
    found.iter().fold((0, 0), |sums, found| (sums.0 + found.records.len(), sums.1 + found.problems.len()))
}

#[tokio::test]
async fn records_and_summaries_each_go_after_their_own_period_and_readers_say_so() {
    for (hours, first_kept) in
        [((1, 2), [178, 118]), ((2, 1), [118, 178]), ((1, 0), [178, 0]), ((0, 0), [0, 0])]
    {
        let (_dir, sink) = directory(commits(0..300));
        keeping(hours.0, hours.1).sweep(&sink, START + 300).await.unwrap();
        assert_eq!(oldest(&sink).await, first_kept);
        let note = |what, minute: u64| {
            let time = format!("2027-01-15 {:02}:{:02}", minute / 60, minute % 60);
            (minute > 0).then(|| format!("{what} from before {time} have expired."))
        };
        assert_eq!(look_up(&sink).await, (300 - first_kept[0] as usize, 0));
        assert_eq!(RecordFilter::default().expiry_note(&sink).await.unwrap(), note("Records", first_kept[0]));
        let table = report(&sink, ReportKind::Asymmetry, &options("--by minute")).await.unwrap();
        assert_eq!((table.rows.len(), table.problems), (300 - first_kept[1] as usize, Vec::new()));
        assert_eq!(
            table.notes.into_iter().find(|note| note.contains("expired")),
            note("Summaries", first_kept[1])
        );

        let recent = "--from 2027-01-15T02:58 --to 2027-01-15T03:30";
        assert_eq!(options::<RecordFilter>(recent).expiry_note(&sink).await.unwrap(), None);
        let compared =
            report(&sink, ReportKind::Asymmetry, &options(&format!("{recent} --compare 2h"))).await.unwrap();
        let earlier =
            Vec::from_iter(compared.notes.into_iter().filter(|note| note.contains("earlier period")));
        assert_eq!(earlier, Vec::from_iter(note("In the earlier period: Summaries", first_kept[1])));
    }
}

#[tokio::test]
async fn the_oldest_files_that_should_be_kept_are_missed() {
    let (dir, sink) = directory(commits(0..130));
    keeping(1, 0).sweep(&sink, START + 130).await.unwrap();
    std::fs::remove_dir_all(dir.path().join(minute_folder(RECORDS, START + 8))).unwrap();
    assert_eq!(look_up(&sink).await, (KEPT_FOR_AN_HOUR as usize - 1, 1));
}

#[tokio::test]
async fn no_wrong_clock_deletes_young_files() {
    const YEAR: u64 = 365 * DAY_MINUTES;
    let (_dir, sink) = directory(commits(0..58));
    assert_eq!(keeping(1, 1).sweep(&sink, START + YEAR).await.unwrap(), Swept::default(), "the node's");

    let (_dir, sink) = directory([commits(0..58), commit(YEAR..YEAR + 2, 58..YEAR)].concat());
    assert_eq!(keeping(1, 1).sweep(&sink, START + YEAR + 2).await.unwrap(), Swept::default(), "all clocks");

    let (_dir, sink) = directory(commits(0..300));
    assert_eq!(keeping(1, 1).sweep(&sink, START + 58).await.unwrap(), Swept::default(), "the taps'");
}

#[tokio::test]
async fn what_is_unshipped_or_partly_young_or_not_crosstaps_is_spared() {
    let (old, long) = (commits(0..2), commit(1..10, 0..0));
    let (_dir, sink) = directory([commits(0..130), long.clone()].concat());
    let strays = [RECORDS, SUMMARIES].map(|root| minute_folder(root, START + 3) + "/my notes.parquet");
    for path in &strays {
        sink.put(path, "mine".into()).await.unwrap();
    }
    let (shipper, mut expirer) = (ShipperCursor::new(&sink, "kafka"), keeping(1, 1));
    shipper.register(&Registration { from_minute: 0, addresses: "real".into() }).await.unwrap();
    let mut delivered = sink.list(RECORDS).await.unwrap();
    delivered.retain(|path| *path != old[0].path);
    let delivered = Vec::from_iter(delivered.iter().map(|path| Receipt::plain(path)));
    shipper.note_delivered("1-of-1", &delivered).await.unwrap();

    let swept = expirer.sweep(&sink, START + 130).await.unwrap();
    assert_eq!((swept.spared_files, swept.awaiting_shippers), (1, ["kafka".to_owned()].into()));
    for path in [&old[0].path, &long[0].path].into_iter().chain(&strays) {
        sink.get(path).await.unwrap();
    }
    shipper.note_delivered("1-of-1", &[Receipt::plain(&old[0].path)]).await.unwrap();
    assert_eq!(
        expirer.sweep(&sink, START + 130).await.unwrap(),
        Swept { deleted_files: 1, ..Swept::default() }
    );

    sink.put_all(commits(130..132)).await.unwrap();
    expirer.sweep(&sink, START + 132).await.unwrap();
    assert!(sink.get(&long[0].path).await.unwrap_err().is_not_found());
    assert_eq!(look_up(&sink).await, (KEPT_FOR_AN_HOUR as usize, 0));
}

#[tokio::test]
async fn digests_go_with_their_first_minute_and_do_not_come_back() {
    let (_dir, sink) = directory(commits(0..197));
    digest_all(&sink, START + 197).await.unwrap();
    let kept = report(&sink, ReportKind::Asymmetry, &options("--from 2027-01-15T01:15")).await.unwrap().rows;
    keeping(0, 1).sweep(&sink, START + 197).await.unwrap();
    for _ in 0..2 {
        let digests = sink.entries("summaries/2027-01-15").await.unwrap().files;
        assert!(digests[0].starts_with("summaries/2027-01-15/0120-10m-"), "{digests:?}");
        assert_eq!(report(&sink, ReportKind::Asymmetry, &options("")).await.unwrap().rows, kept);
        digest_all(&sink, START + 197).await.unwrap();
    }
}

#[tokio::test]
async fn on_s3_a_sweep_that_fails_halfway_leaves_no_problem_and_the_next_finishes() {
    let mock = S3Mock::start();
    commits(0..130).iter().for_each(|file| mock.insert(&file.path, &file.bytes));
    let sink = Sink::open_s3(S3Mock::SINK, mock.settings()).unwrap();
    let refuses = |method: &str, key: &str| method == "DELETE" && key.contains("/00/04/");
    mock.set_faults(move |method, key| refuses(method, key).then_some(S3Fault::Status(403)));
    assert!(keeping(1, 1).sweep(&sink, START + 128).await.is_err());
    let table = report(&sink, ReportKind::Asymmetry, &options("--by minute")).await.unwrap();
    assert_eq!((table.rows.len(), table.problems), (124, Vec::new()));

    mock.set_faults(|_, _| None);
    // The last is a leader whose clock is behind.
    for present in [129, 130, 129] {
        keeping(1, 1).sweep(&sink, START + present).await.unwrap();
    }
    assert_eq!(oldest(&sink).await, [8, 8]);
    let marks = ["connections", "summaries"]
        .map(|what| [7, 8].map(|minute| format!("expired/{what}-before-2027-01-15_00_0{minute}")));
    assert_eq!(sink.list("expired").await.unwrap(), marks.concat());
}

#[tokio::test]
async fn the_longest_period_of_any_node_counts() {
    let ((_dir, sink), nodes) = (directory(Vec::new()), [("n1".to_owned(), 7), ("n2".to_owned(), 7)]);
    let hours = |(records, summaries)| keeping(records, summaries).retention;
    let leaders = hours((2, 5));
    leaders.announce(&sink, "n1", 7).await.unwrap();
    assert_eq!(leaders.longest_of(&sink, &nodes).await.unwrap(), Retention::default());
    for (others, longest) in [((2, 5), (2, 5)), ((3, 1), (3, 5)), ((0, 9), (0, 9)), ((0, 0), (0, 0))] {
        hours(others).announce(&sink, "n2", 7).await.unwrap();
        assert_eq!(leaders.longest_of(&sink, &nodes).await.unwrap(), hours(longest));
    }
    let restarted = leaders.longest_of(&sink, &[("n2".into(), 8)]).await.unwrap();
    assert_eq!(restarted, Retention::default(), "the note of an earlier start counts");
}

/// The rows of a report by minute, its notes of expiry, and the number of its problems.
async fn by_minute(sink: &Sink, range: &str) -> (usize, Vec<String>, usize) {
    let mut table =
        report(sink, ReportKind::Asymmetry, &options(&format!("--by minute {range}"))).await.unwrap();
    table.notes.retain(|note| note.contains("expired"));
    (table.rows.len(), table.notes, table.problems.len())
}

#[tokio::test]
async fn traffic_after_a_reset_of_the_time_is_kept_and_reported() {
    for (records, summaries) in [(1, 1), (1, 0), (0, 1), (1, 2)] {
        let ((dir, sink), mut expirer) = (directory(commits(540..740)), keeping(records, summaries));
        expirer.sweep(&sink, START + 740).await.unwrap();
        let (ahead, _) = look_up(&sink).await;
        sink.put_all(commits(200..203)).await.unwrap();
        assert_eq!(expirer.sweep(&sink, START + 203).await.unwrap(), Swept::default());
        reopen_expired_minutes(&sink, START + 202, START + 202).await.unwrap();
        assert_eq!(look_up(&sink).await, (ahead + 3, 0));
        assert_eq!(
            by_minute(&sink, "--from 2027-01-15T03:20 --to 2027-01-15T04:00").await,
            (3, Vec::new(), 0)
        );
        assert_eq!(by_minute(&sink, "").await.2, 0);
        std::fs::remove_dir_all(dir.path().join(minute_folder(RECORDS, START + 201))).unwrap();
        assert_eq!(look_up(&sink).await, (ahead + 2, 1), "a missing file passes for expired");
    }
}

#[tokio::test]
async fn a_replay_into_expired_minutes_is_reported_and_kept_for_a_whole_period() {
    let ((_dir, sink), mut expirer) = (directory(commits(300..500)), keeping(1, 1));
    expirer.sweep(&sink, START + 500).await.unwrap();
    let marks = sink.list("expired").await.unwrap();
    reopen_expired_minutes(&sink, START + 500, START + 500).await.unwrap();
    assert_eq!(sink.list("expired").await.unwrap(), marks);

    sink.put_all(commits(10..15)).await.unwrap();
    reopen_expired_minutes(&sink, START + 14, START + 500).await.unwrap();
    let (rows, notes, problems) = by_minute(&sink, "--from 2027-01-15T00:10 --to 2027-01-15T06:00").await;
    assert_eq!((rows, problems), (5, 0));
    assert!(notes[0].contains("to 2027-01-15 06:17 had expired"), "{notes:?}");
    for (minutes, first_kept) in [(500..622, 10), (622..623, 501)] {
        sink.put_all(commits(minutes.clone())).await.unwrap();
        expirer.sweep(&sink, START + minutes.end).await.unwrap();
        assert_eq!(oldest(&sink).await, [first_kept; 2]);
    }
}

#[tokio::test]
async fn no_number_of_jumps_of_the_clocks_deletes_young_files() {
    let day = |number| number * DAY_MINUTES;
    let jumps = (1..=5).flat_map(|to| commit(day(to)..day(to) + 1, day(to - 1) + 50..day(to)));
    let (_dir, sink) = directory(commits(0..50).into_iter().chain(jumps).collect());
    assert_eq!(keeping(1, 1).sweep(&sink, START + day(6)).await.unwrap(), Swept::default());
}

#[tokio::test]
async fn files_that_are_copied_in_after_a_sweep_expire_in_their_time() {
    let ((_dir, sink), mut expirer) = (directory(commits(128..130)), keeping(1, 1));
    expirer.sweep(&sink, START + 130).await.unwrap();
    sink.put_all(commits(0..128)).await.unwrap();
    expirer.sweep(&sink, START + 130).await.unwrap();
    assert_eq!(oldest(&sink).await, [8, 8]);
}

#[tokio::test]
async fn an_operators_files_are_spared_whatever_their_names_end_in() {
    let (_dir, sink) = directory(commits(0..130));
    let strays = [
        (RECORDS, "billing.1m.parquet"),
        (SUMMARIES, "billing.rollup"),
        (SUMMARIES, "incident-2027-01-15.summary"),
    ]
    .map(|(root, name)| format!("{}/{name}", minute_folder(root, START)));
    for path in &strays {
        sink.put(path, "mine".into()).await.unwrap();
    }
    assert_eq!(keeping(1, 1).sweep(&sink, START + 130).await.unwrap().deleted_files, 16);
    for path in &strays {
        sink.get(path).await.unwrap();
    }
}

async fn register(sink: &Sink) {
    let registration = Registration { from_minute: 0, addresses: "real".into() };
    ShipperCursor::new(sink, "kafka").register(&registration).await.unwrap();
}

#[tokio::test]
async fn records_that_reach_a_new_sink_before_their_shippers_receipts_are_kept() {
    for (has_shipper, is_old_sink_away, first_kept) in [(true, false, 0), (true, true, 0), (false, false, 8)]
    {
        let [(_old_dir, old), (_new_dir, new)] = [Vec::new(), commits(0..130)].map(directory);
        if has_shipper {
            register(&old).await;
        }
        match is_old_sink_away {
            true => hold_copied_records(&new, START + 130).await.unwrap(),
            false => ShipperList::read(&old).await.unwrap().carry_to(&new).await.unwrap(),
        }
        keeping(1, 0).sweep(&new, START + 130).await.unwrap();
        assert_eq!(oldest(&new).await[0], first_kept);
    }
}

#[tokio::test]
async fn a_shipper_that_registers_during_a_sweep_loses_only_what_is_being_deleted() {
    let ((dir, sink), mut expirer) = (directory(commits(0..300)), keeping(1, 0));
    let mut sweep = std::pin::pin!(expirer.sweep(&sink, START + 300));
    // The sweep stands still from the first time that it waits after a deletion.
    let first = dir.path().join(minute_folder(RECORDS, START));
    while first.exists() {
        assert!(futures::poll!(&mut sweep).is_pending());
        tokio::task::yield_now().await;
    }
    register(&sink).await;
    let left =
        (0..300).filter(|minute| dir.path().join(minute_folder(RECORDS, START + minute)).exists()).count();
    sweep.await.unwrap();
    assert!(sink.list(RECORDS).await.unwrap().len() + 1 >= left);
}

#[tokio::test]
async fn what_a_dead_writer_left_unfinished_goes_with_its_minute() {
    let (dir, sink) = directory(commits(0..130));
    let files = [
        (0, ".0123456789abcdef.tmp"),
        (0, ".a.1m.parquet.0123456789abcdef.tmp"),
        (1, ".notes.tmp"),
        (8, ".0123456789abcdef.tmp"),
    ];
    let paths = [RECORDS, SUMMARIES].map(|root| {
        files.map(|(minute, name)| dir.path().join(minute_folder(root, START + minute)).join(name))
    });
    paths.iter().flatten().for_each(|path| std::fs::write(path, "records").unwrap());
    keeping(1, 1).sweep(&sink, START + 130).await.unwrap();
    assert_eq!(paths.map(|paths| paths.map(|path| path.exists())), [[false, false, true, true]; 2]);
}

#[tokio::test]
async fn no_flipped_bit_shortens_the_period_that_a_node_has_announced() {
    let ((_dir, sink), longer) = (directory(Vec::new()), keeping(168, 0).retention);
    longer.announce(&sink, "n2", 7).await.unwrap();
    let sound = sink.get("nodes/n2.keep").await.unwrap();
    for at in 0..sound.len() {
        let mut bytes = sound.to_vec();
        bytes[at] ^= 4;
        sink.put("nodes/n2.keep", bytes.into()).await.unwrap();
        let longest = keeping(1, 0).retention.longest_of(&sink, &[("n2".into(), 7)]).await.unwrap();
        assert_eq!(longest, Retention::default());
    }
}

/// A node's commits of these minutes, each of which names the one before.
fn chained(spans: &[Range<u64>]) -> Vec<Vec<ExportFile>> {
    let mut earlier = None;
    let named = spans.iter().zip(1..).map(|(minutes, sequence)| {
        let earlier = earlier.replace(EarlierCommit { sequence, minute: START + minutes.end - 1 });
        named_commit(
            &CommitName { series: "n1-5bb685d854b93886-1", sequence, earlier }.to_string(),
            minutes.clone(),
            0..0,
        )
    });
    named.collect()
}

#[tokio::test]
async fn a_commit_is_missed_between_others_but_not_before_the_sinks_first_file() {
    let daily = [0, 2, 3, 5, 6].map(|day| day * DAY_MINUTES..day * DAY_MINUTES + 1);
    let replayed = [0..5, 4..11, 10..21, 20..31, 30..41];
    // A rule by age leaves empty folders, and a move without a copy none.
    for (spans, keeps_folders) in [(daily, true), (replayed, false)] {
        let commits = chained(&spans);
        let (dir, sink) = directory(commits[if keeps_folders { 0 } else { 2 }..].concat());
        for file in commits[2..].concat() {
            let written = std::time::SystemTime::UNIX_EPOCH;
            std::fs::File::open(dir.path().join(file.path)).unwrap().set_modified(written).unwrap();
        }
        for (removed, problems) in [(0..2, 0), (3..4, 1)] {
            for file in commits[removed].concat() {
                sink.delete(&file.path).await.unwrap();
            }
            assert_eq!(
                (look_up(&sink).await.1, by_minute(&sink, "").await.2),
                (problems, problems),
                "{spans:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_commits_summaries_are_missed_also_once_its_records_have_expired() {
    let commits = chained(&Vec::from_iter((0..150).map(|minute| minute..minute + 1)));
    let (dir, sink) = directory(commits.concat());
    keeping(1, 0).sweep(&sink, START + 150).await.unwrap();
    assert!(oldest(&sink).await[0] > 20);
    for path in sink.list(SUMMARIES).await.unwrap() {
        std::fs::File::open(dir.path().join(path)).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    for (removed, problems) in [(0..0, 0), (0..3, 0), (10..11, 1)] {
        for file in commits[removed].concat() {
            sink.delete(&file.path).await.unwrap();
        }
        assert_eq!((look_up(&sink).await.1, by_minute(&sink, "").await.2), (0, problems));
    }
}

#[tokio::test]
async fn a_late_gap_stays_until_its_minutes_have_neither_records_nor_summaries() {
    let gap = |minute| {
        let (from, to) = (minute_start(START + minute), minute_start(START + minute + 2));
        let gap = crate::late_gaps::late_gap(0, 0..1, 1).at("t".to_owned());
        late_gaps::file(&LateGap { missing: from..to, last_seen: from..to, ..gap })
    };
    let (_dir, sink) = directory([commits(0..300), vec![gap(10), gap(177), gap(250)]].concat());
    for (summary_hours, kept) in [(0, 3), (9, 3), (1, 2)] {
        keeping(1, summary_hours).sweep(&sink, START + 300).await.unwrap();
        assert_eq!(list_late_gaps(&sink, 0..u64::MAX).await.unwrap().len(), kept, "{summary_hours}");
    }
}

#[tokio::test]
async fn a_late_gap_stays_until_every_shipper_has_sent_it() {
    let (from, to) = (minute_start(START + 10), minute_start(START + 12));
    let gap = crate::late_gaps::late_gap(0, 0..1, 1).at("t".to_owned());
    let gap = late_gaps::file(&LateGap { missing: from..to, last_seen: from..to, ..gap });
    let (_dir, sink) = directory(commits(0..300));
    keeping(1, 1).sweep(&sink, START + 300).await.unwrap();
    sink.put(&gap.path, gap.bytes).await.unwrap();
    let cursor = ShipperCursor::new(&sink, "one");
    cursor.note_target("table").await.unwrap();
    for kept in [1, 0] {
        keeping(1, 1).sweep(&sink, START + 300).await.unwrap();
        assert_eq!(list_late_gaps(&sink, 0..u64::MAX).await.unwrap().len(), kept);
        assert!(cursor.sent_late_gaps().await.unwrap().is_empty());
        cursor.note_late_gap(&gap.path).await.unwrap();
    }
}
