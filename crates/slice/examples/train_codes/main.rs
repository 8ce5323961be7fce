//! Trains the static codes of the slice format, and writes `shapes.txt` and `clocks.txt` into a folder.
//!
//!     cargo run --release -p crosstap-slice --example train_codes -- FOLDER [WEIGHT|PROFILE|FILE]...
//!
//! A number is the weight of each packet in the sources after it. `journal/column-codec.md` has the sources of the codes
//! in `src/codec`. Those are part of the format: other codes need a new version of it.
//!
//! For each of the two parts of a packet it lists the commonest symbols, sorts whatever can precede a symbol into
//! contexts, and makes a code for each context.

mod contexts;
mod huffman;
#[path = "../steps/mod.rs"]
mod steps;

use std::collections::{BTreeMap, HashSet};
use std::fmt::Write;
use std::path::Path;

use anyhow::Context;
use crosstap_slice::training::{
    CONTEXTS, FIRST_SUMMARY, NUMBER_BITS, NUMBERS, UNLISTED, clocks, hash, longest_word, raw_bits, shape,
};
use crosstap_slice::{SliceWriter, Sorter};
use crosstap_timing::DEFAULT_BATCH;

/// A symbol gets a word if its share of a context is at least this much of what the longest stands for. That is
/// less than would save bits, because one without a word also costs the reader a mispredicted branch.
const LEAST_SHARE: f64 = 1.0 / 6.0;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Previous {
    /// A head with this summary.
    Head(usize),
    Symbol(u32),
}

/// The weight of each symbol, by what precedes it and by the kind of its packet's shape.
type Counts = BTreeMap<(Previous, usize, u32), f64>;

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let folder = arguments.next().context("too few arguments")?;
    let (mut sorter, mut writer) = (Sorter::default(), SliceWriter::default());
    let (mut shape_counts, mut clocks_counts, mut weight) = (Counts::new(), Counts::new(), 1.0);
    for argument in arguments {
        if let Ok(number) = argument.parse() {
            weight = number;
            continue;
        }
        let mut count = |summary, shapes: &[u32], clocks: &[u32]| {
            let mut previous = [Previous::Head(summary); 2];
            for (&shape, &clocks) in shapes.iter().zip(clocks) {
                *shape_counts.entry((previous[0], 0, shape)).or_default() += weight;
                *clocks_counts.entry((previous[1], shape::kind(shape), clocks)).or_default() += weight;
                previous = [shape, clocks].map(Previous::Symbol);
            }
        };
        for (start, packets) in steps::cut(&argument, DEFAULT_BATCH, 1)? {
            writer.write_observed(&sorter.sort_packets(&packets, start), Some(&mut count));
        }
    }
    let shapes = train(&shape_counts, 1, longest_word(shape::FIELDS.len()), |symbol| {
        raw_bits(&shape::FIELDS, symbol)
    })?;
    std::fs::write(Path::new(&folder).join("shapes.txt"), shapes)?;
    let clocks = train(&clocks_counts, shape::KINDS, longest_word(clocks::FIELDS.len()), |symbol| {
        raw_bits(&clocks::FIELDS, symbol)
    })?;
    Ok(std::fs::write(Path::new(&folder).join("clocks.txt"), clocks)?)
}

/// The text of one file. It prints what a packet of the sources takes with it.
fn train(
    counts: &Counts,
    kinds: usize,
    longest: u32,
    raw_bits: impl Fn(u32) -> u32,
) -> anyhow::Result<String> {
    let listed = commonest(counts);
    let numbers = BTreeMap::from_iter(listed.iter().copied().zip(0..));
    let number = |symbol| numbers.get(&symbol).copied().unwrap_or(UNLISTED);
    let mut followers = vec![BTreeMap::new(); NUMBERS * kinds];
    for (&(previous, kind, symbol), weight) in counts {
        let previous = match previous {
            Previous::Head(summary) => FIRST_SUMMARY + summary,
            Previous::Symbol(symbol) => number(symbol),
        };
        *followers[previous * kinds + kind].entry(number(symbol)).or_default() += weight;
    }
    let (next, contexts) = contexts::cluster(&followers, CONTEXTS);

    let mut text = String::new();
    for number in (0..listed.len()).chain(UNLISTED..NUMBERS) {
        text += &listed.get(number).map_or("other".into(), |symbol| format!("listed {symbol:x}"));
        next[number * kinds..][..kinds].iter().try_for_each(|context| write!(text, " {context:x}"))?;
        text.push('\n');
    }
    let (mut word_bits, mut wordless) = (0.0, 0.0);
    for weights in &contexts {
        let words = words(weights, longest);
        let lengths = huffman::lengths(&Vec::from_iter(words.iter().map(|&(_, weight)| weight)), longest);
        let mut words = Vec::from_iter(lengths.into_iter().zip(words));
        words.sort_by_key(|&(len, (number, _))| (len, number));
        text.push_str("code");
        for (len, (number, weight)) in words {
            write!(text, " {number:x}:{len:x}")?;
            word_bits += weight * f64::from(len + if number == UNLISTED { NUMBER_BITS } else { 0 });
            wordless += if number == UNLISTED { weight } else { 0.0 };
        }
        text.push('\n');
    }

    let total: f64 = counts.values().sum();
    let raw: f64 = counts.iter().map(|(&(.., symbol), weight)| weight * f64::from(raw_bits(symbol))).sum();
    let unlisted: f64 = contexts.iter().map(|weights| weights[UNLISTED]).sum();
    let [words, raw, wordless, unlisted] =
        [word_bits, raw, 100.0 * wordless, 100.0 * unlisted].map(|sum| sum / total);
    println!(
        "{words:.3} bits of words and {raw:.3} raw bits; {wordless:.2}% have no word, {unlisted:.2}% are not listed"
    );
    Ok(text)
}

/// The symbols to list, the commonest first.
fn commonest(counts: &Counts) -> Vec<u32> {
    let mut totals = BTreeMap::<u32, f64>::new();
    counts.iter().for_each(|(&(.., symbol), weight)| *totals.entry(symbol).or_default() += weight);
    let (mut symbols, mut hashes) = (Vec::from_iter(totals.keys().copied()), HashSet::new());
    symbols.sort_by(|a, b| totals[b].total_cmp(&totals[a]));
    symbols.retain(|&symbol| hashes.insert(hash(symbol)));
    symbols.truncate(UNLISTED);
    symbols
}

/// The numbers that get a word in a context, with their weights. `UNLISTED` stands for all others.
fn words(weights: &[f64], longest: u32) -> Vec<(usize, f64)> {
    let total: f64 = weights.iter().sum();
    let mut words = Vec::from_iter(weights[..UNLISTED].iter().copied().enumerate());
    words.sort_by(|(_, a), (_, b)| b.total_cmp(a));
    let common = words.partition_point(|&(_, weight)| weight > total * LEAST_SHARE / f64::from(1 << longest));
    words.truncate(common.clamp(1, 1 << (longest - 2)));
    words.push((UNLISTED, total - words.iter().map(|(_, weight)| weight).sum::<f64>()));
    words
}
