//! Two ways to one answer agree. Random questions go through the program, and each answer is compared with what the
//! records themselves give.
//!
//! `SEEDS` sets the number of seeds, and `CROSSTAP_PROGRAM` another build to ask.

mod reports;
mod routes;
mod searches;
mod traffic;
mod truth;

use std::ffi::OsStr;
use std::panic::{RefUnwindSafe, catch_unwind};
use std::process::Command;

use rand::prelude::*;
use rayon::prelude::*;
use serde_json::Value;

use self::reports::Question;
use self::truth::Truth;
use crate::harness::{block_on, crosstap, open, succeed};
use crate::shipping::servers::ClickHouse;

fn seeds() -> impl Iterator<Item = (u64, StdRng)> {
    let count = std::env::var("SEEDS").map_or(1, |count| count.parse().unwrap());
    (1..=count).map(|seed| (seed, StdRng::seed_from_u64(seed)))
}

/// The rows and notes of an answer, which must claim to be whole.
#[track_caller]
fn ask(words: &str, place: impl AsRef<OsStr>) -> (Vec<Value>, String) {
    let output = crosstap(words).arg(place).arg("--format=jsonl").output().unwrap();
    let notes = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && !notes.contains("may not be whole"), "{words}: {notes}");
    (serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect(), notes)
}

/// Goes on after a wrong answer, so that all of them show.
fn each<T: Send>(questions: Vec<Question>, check: impl Fn(&Question) -> T + Sync + RefUnwindSafe) -> Vec<T> {
    // The global pool's threads would print to whichever test started them.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build().unwrap();
    let right: Vec<_> = pool.install(|| {
        questions.par_iter().filter_map(|question| catch_unwind(|| check(question)).ok()).collect()
    });
    assert_eq!(right.len(), questions.len(), "only so many answers are right");
    right
}

#[test]
fn reports_equal_the_records_with_and_without_digests() {
    for (seed, mut rng) in seeds() {
        let dir = tempfile::tempdir().unwrap();
        let (sink, plain) = (traffic::analysed(dir.path(), seed, traffic::LONG), dir.path().join("plain"));
        succeed(Command::new("cp").arg("-r").args([&sink, &plain]));
        let mut digests = block_on(open(&plain).list("summaries")).unwrap();
        digests.retain(|path| path.ends_with(".digest"));
        assert!(digests.len() > 20);
        digests.iter().for_each(|path| std::fs::remove_file(plain.join(path)).unwrap());

        let truth = Truth::of(&sink);
        let all_notes = each(Question::of_every_kind(&truth, &mut rng), |question| {
            let (rows, notes) = question.check(&sink, &truth);
            assert!(rows == ask(&question.to_string(), &plain).0, "digests change `{question}`");
            notes
        })
        .concat();
        assert!(
            all_notes.contains("only the leading servers") && all_notes.contains("only the leading prefixes")
        );
        routes::check(&[&sink, &plain], &truth, &mut rng);
    }
}

#[test]
fn a_clusters_reports_equal_its_records() {
    for (seed, mut rng) in seeds() {
        let rig = traffic::replayed(seed, "");
        let truth = Truth::of(&rig.sink());
        assert!(!truth.sites.is_empty());
        let sink = rig.sink();
        each(Question::of_every_kind(&truth, &mut rng), |question| question.check(&sink, &truth));
        routes::check(&[&sink], &truth, &mut rng);
    }
}

#[test]
fn reports_keep_their_bounds_while_a_tap_is_missing() {
    for (seed, mut rng) in seeds() {
        let sound = traffic::replayed(seed, "");
        let tap = Truth::of(&sound.sink()).sites.into_keys().choose(&mut rng).unwrap();
        let outage = format!("--outage {tap}={}s+{}s", rng.random_range(30..90), rng.random_range(5..60));
        let rig = traffic::replayed(seed, &outage);
        reports::check_beside_a_gap(&rig.sink(), &sound.sink(), &tap);
    }
}

#[test]
fn searches_of_files_and_of_tables_equal_the_records_with_and_without_pseudonyms() {
    let Some(server) = ClickHouse::start() else { return };
    for (seed, mut rng) in seeds() {
        let dir = tempfile::tempdir().unwrap();
        let (sink, key) = (traffic::analysed(dir.path(), seed, traffic::SHORT), dir.path().join("key"));
        std::fs::write(&key, crate::shipping::KEY).unwrap();
        let hiding = format!("--pseudonym-key {} --subscribers {}", key.display(), searches::SUBSCRIBERS);
        let [real, hidden] = ["real", "hidden"].map(|name| server.table(&format!("{name}{seed}")));
        for target in [&real, &format!("{hidden} {hiding}")] {
            succeed(crosstap(&format!("ship --once --to {target}")).arg(&sink));
        }
        let (truth, mut found) = (Truth::of(&sink), 0);
        for (words, expected) in searches::of_every_kind(&truth, &mut rng) {
            searches::assert_same(ask(&words, &sink).0, &expected, false, &words);
            searches::assert_same(ask(&words, &real).0, &expected, false, &format!("{words} {real}"));
            let words = format!("{words} {hiding}");
            searches::assert_same(ask(&words, &hidden).0, &expected, true, &words);
            found += usize::from(!expected.is_empty());
        }
        assert!(found > 20, "only {found} searches have rows");
    }
}
