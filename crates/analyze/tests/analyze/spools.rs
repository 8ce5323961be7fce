use std::fs::File;
use std::path::{Path, PathBuf};

use crosstap_analyze::{AnalysisResult, open_taps};
use crosstap_inputs::Options;
use crosstap_record::Record;
use crosstap_slice::{Batch, SpoolWriter};
use crosstap_timing::Micros;
use crosstap_traffic::Traffic;
use rand::prelude::*;

use crate::drive::{AMPLE_BYTES, RULES, analyse, assert_same_records, batches, taps, traffic};

const STEP: Micros = Micros::from_millis(250);

fn feed() -> (Traffic, Vec<Batch>) {
    let traffic = traffic("carrier,taps=1,pps=2k,packets=20,duration=10s");
    let batches = batches(&traffic, 0, 16, STEP);
    (traffic, batches)
}

fn write(path: &Path, batches: &[Batch]) -> PathBuf {
    let mut writer = SpoolWriter::new(File::create(path).unwrap(), STEP).unwrap();
    batches.iter().for_each(|batch| _ = writer.append(batch).unwrap());
    path.into()
}

fn read(paths: Vec<PathBuf>) -> (Vec<Record>, AnalysisResult) {
    let arguments = Vec::from_iter(paths.iter().map(|path| format!("a={}", path.display())));
    let options = Options { max_skew: RULES.max_skew, threads: 1, memory_bytes: 0 };
    analyse(open_taps(crosstap_inputs::open(&arguments, options).unwrap(), RULES).unwrap(), 2, AMPLE_BYTES)
}

#[test]
fn a_whole_feed_spooled_in_any_order_and_partly_twice_gives_the_same_records() {
    let (dir, (traffic, mut batches)) = (tempfile::tempdir().unwrap(), feed());
    batches.shuffle(&mut StdRng::seed_from_u64(1));
    let paths =
        vec![write(&dir.path().join("1"), &batches[..25]), write(&dir.path().join("2"), &batches[20..])];
    assert_same_records(read(paths).0, analyse(taps(&traffic), 1, AMPLE_BYTES).0);
}

#[test]
fn packets_that_two_agents_have_cut_differently_count_once_and_a_files_own_repeats_stay() {
    let (dir, (traffic, first)) = (tempfile::tempdir().unwrap(), feed());
    let second = batches(&traffic, 0, 3, STEP);
    let paths = vec![write(&dir.path().join("1"), &first[..25]), write(&dir.path().join("2"), &second[10..])];
    assert_same_records(read(paths.clone()).0, analyse(taps(&traffic), 1, AMPLE_BYTES).0);

    let doubled = write(&dir.path().join("3"), &[&first[..], &second].concat());
    let packets = read([paths, vec![doubled]].concat()).1.counters.packets;
    assert_eq!(packets, 2 * first.iter().map(Batch::packets).sum::<u64>());
}

#[test]
fn records_near_what_a_spool_lacks_are_partial_and_the_others_are_right() {
    let (dir, (traffic, mut batches)) = (tempfile::tempdir().unwrap(), feed());
    batches.remove(20);
    let (records, _) = read(vec![write(&dir.path().join("1"), &batches)]);
    let (whole, partial): (Vec<_>, Vec<_>) = records.iter().partition(|r| r.partial_reasons.is_empty());
    let expected = analyse(taps(&traffic), 1, AMPLE_BYTES).0;
    assert!(!partial.is_empty() && !whole.is_empty());
    whole.iter().for_each(|record| assert!(expected.contains(record), "{record:?}"));
}

#[test]
fn a_torn_spool_gives_its_whole_batches_and_a_fault_that_names_it() {
    let (dir, (_, batches)) = (tempfile::tempdir().unwrap(), feed());
    let path = write(&dir.path().join("torn.spool"), &batches);
    let file = File::options().write(true).open(&path).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    let (_, outcome) = read(vec![path]);
    assert_eq!(
        outcome.counters.packets,
        batches[..batches.len() - 1].iter().map(Batch::packets).sum::<u64>()
    );
    assert!(format!("{:#}", outcome.faults[0]).contains("torn.spool: the spool is truncated"));
}

#[test]
#[cfg(target_os = "linux")]
fn spools_are_not_all_held_open() {
    let (dir, (traffic, batches)) = (tempfile::tempdir().unwrap(), feed());
    let folder = dir.path().canonicalize().unwrap();
    for (number, batch) in batches.chunks(1).enumerate() {
        write(&folder.join(format!("a.{number}.lost.spool")), batch);
    }
    let options = Options { max_skew: RULES.max_skew, threads: 1, memory_bytes: 0 };
    let inputs = crosstap_inputs::open(&[format!("a={}", folder.display())], options).unwrap();
    let spooled = open_taps(inputs, RULES).unwrap();
    let open = std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|fd| fd.ok()?.path().read_link().ok());
    assert_eq!(open.filter(|path| path.starts_with(&folder)).count(), 0);
    assert_same_records(analyse(spooled, 2, AMPLE_BYTES).0, analyse(taps(&traffic), 1, AMPLE_BYTES).0);
}

#[test]
fn an_empty_file_beside_spools_is_left_out() {
    let (dir, (traffic, batches)) = (tempfile::tempdir().unwrap(), feed());
    let good = write(&dir.path().join("a.1.lost.spool"), &batches);
    let empty = dir.path().join("a.2.lost.spool");
    File::create(&empty).unwrap();
    File::create(dir.path().join("DONE")).unwrap();
    for paths in [vec![dir.path().into()], vec![good, empty]] {
        let (records, outcome) = read(paths);
        assert!(outcome.faults.is_empty());
        assert_same_records(records, analyse(taps(&traffic), 1, AMPLE_BYTES).0);
    }
}

#[test]
fn spools_belong_to_the_taps_that_wrote_them_though_their_names_have_dots() {
    let dir = tempfile::tempdir().unwrap();
    for name in [
        "edge.osl.17.lost",
        "edge.osl.18.unanswered",
        "edge.ber.17.lost",
        "10.0.0.1.17.lost",
        "moved.by.hand",
    ] {
        write(&dir.path().join(format!("{name}.spool")), &[]);
    }
    let options = Options { max_skew: RULES.max_skew, threads: 1, memory_bytes: 0 };
    let spooled = crosstap_inputs::open(&[dir.path()], options).unwrap().inputs().spooled.clone();
    let files = Vec::from_iter(spooled.iter().map(|(tap, paths)| (&tap[..], paths.len())));
    assert_eq!(files, [("10.0.0.1", 1), ("edge.ber", 1), ("edge.osl", 2), ("moved", 1)]);
}
