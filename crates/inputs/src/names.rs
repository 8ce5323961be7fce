//! What file names say about rotation, and the tap names that follow from them.

use std::collections::HashSet;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};

use crosstap_capture::STDIN;

const COMPRESSED: [&str; 6] = [".gz", ".zst", ".zstd", ".xz", ".lz4", ".bz2"];
/// A number with this many digits is a date or a time, and no counter.
const DATE_DIGITS: usize = 6;
const SEPARATORS: [char; 5] = ['-', '_', '.', ':', ' '];
/// What `strftime` writes as words, in English. Their first three letters count too.
const CALENDAR_WORDS: &str = "january february march april may june july august september october november \
    december monday tuesday wednesday thursday friday saturday sunday am pm";

/// The file's name up to the first dot.
pub fn default_name(path: &Path) -> String {
    if path == STDIN {
        return "stdin".into();
    }
    let file_name = path.file_name().unwrap_or_default().to_string_lossy();
    file_name.split('.').next().unwrap_or_default().into()
}

fn without_compression(name: &str) -> &str {
    COMPRESSED.iter().find_map(|ending| name.strip_suffix(ending)).unwrap_or(name)
}

/// Whether its extension, that of a compression aside, is a capture's.
pub fn is_captures(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    without_compression(&name).rsplit_once('.').is_some_and(|(_, extension)| extension.contains("cap"))
}

/// Whether a name is nothing but a date or a time.
pub fn is_date(name: &str) -> bool {
    let rest = name.replace(SEPARATORS, "").replacen('T', "", 1);
    // An IPv4 address names a machine.
    rest.len() >= DATE_DIGITS
        && rest.bytes().all(|byte| byte.is_ascii_digit())
        && name.parse::<Ipv4Addr>().is_err()
}

/// A file name, split at its numbers, of which a month's or a weekday's name is one. It always ends in one, which may be empty: `tcpdump -C` writes
/// `tap.pcap` and then `tap.pcap1`.
pub struct Numbered {
    /// The text before each number. The files of one rotation have it in common.
    pub texts: Vec<String>,
    pub numbers: Vec<String>,
}

impl Numbered {
    pub fn of(path: &Path) -> Numbered {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let mut rest = without_compression(&name);
        let (mut texts, mut numbers) = (Vec::new(), Vec::new());
        while !rest.is_empty() {
            let number = first_number(rest);
            texts.push(rest[..number.start].to_owned());
            numbers.push(rest[number.clone()].to_owned());
            rest = &rest[number.end..];
        }
        Numbered { texts, numbers }
    }

    /// Whether a number is a date, a field of one that begins with its year, or `dumpcap`'s counter before one.
    fn is_in_date(&self, at: usize) -> bool {
        let length = |at: usize| self.numbers.get(at).map_or(0, |number| digits(number));
        let is_joined = |at: usize| self.texts[at].trim_matches(SEPARATORS).trim_matches('T').is_empty();
        match length(at) {
            DATE_DIGITS.. => true,
            5 => length(at + 1) == 14,
            4 if self.numbers[at].starts_with("20") && length(at + 1) == 2 && length(at + 2) == 2 => true,
            2 | 4 if at > 0 && is_joined(at) && self.is_in_date(at - 1) => {
                // Nothing belongs to a date after its seconds, or after a count of seconds since 1970.
                let fields =
                    (0..at).rev().take_while(|&before| self.is_in_date(before) && length(before) != 5);
                length(at - 1) != 10 && fields.map(length).sum::<usize>() + length(at) <= 14
            }
            _ => false,
        }
    }
}

/// The numbers that would change from file to file, if names with the same texts were those of rotations.
pub struct RotationNumbers {
    places: Vec<usize>,
    /// They are a date or a time. Otherwise it is the last number that varies, which may be a tap's.
    pub is_date: bool,
}

impl RotationNumbers {
    pub fn of<'a>(paths: impl Iterator<Item = &'a Path>) -> RotationNumbers {
        let names = Vec::from_iter(paths.map(Numbered::of));
        let varying = varying(&names);
        let dates = Vec::from_iter(varying.iter().copied().filter(|&at| names[0].is_in_date(at)));
        let is_date = !dates.is_empty();
        RotationNumbers {
            places: if is_date { dates } else { Vec::from_iter(varying.last().copied()) },
            is_date,
        }
    }

    /// What the files of one rotation have in common: the folder, unless it is a day's, and the other numbers.
    pub fn rest(&self, path: &Path) -> (Option<PathBuf>, Vec<String>) {
        let mut numbers = Numbered::of(path).numbers;
        self.places.iter().for_each(|&at| numbers[at].clear());
        let is_days =
            |folder: &&Path| folder.file_name().is_some_and(|name| is_date(&name.to_string_lossy()));
        (path.ancestors().skip(1).find(|folder| !is_days(folder)).map(PathBuf::from), numbers)
    }
}

/// Orders names by their numbers.
pub fn rank(path: &Path) -> Vec<(usize, String)> {
    Numbered::of(path).numbers.into_iter().map(|number| (number.len(), number)).collect()
}

/// Whether a name belongs between those of two files in time order. Their numbers may start over, as in a ring.
pub fn is_between(earlier: &Path, path: &Path, later: &Path) -> bool {
    let [earlier, own, later] = [earlier, path, later].map(|path| (path.parent(), rank(path), path));
    if earlier < later { earlier < own && own < later } else { earlier < own || own < later }
}

/// The place of the first run of digits or calendar word, or else the text's end.
fn first_number(text: &str) -> Range<usize> {
    let kind = |byte: &u8| (byte.is_ascii_digit(), byte.is_ascii_alphabetic());
    let mut start = 0;
    for run in text.as_bytes().chunk_by(|a, b| kind(a) == kind(b)) {
        let is_word = |word: &str| {
            [word, word.get(..3).unwrap_or(word)].iter().any(|form| form.as_bytes().eq_ignore_ascii_case(run))
        };
        if run[0].is_ascii_digit() || CALENDAR_WORDS.split(' ').any(is_word) {
            return start..start + run.len();
        }
        start += run.len();
    }
    start..start
}

/// How many digits a number has. A calendar word has none.
pub fn digits(number: &str) -> usize {
    number.bytes().filter(u8::is_ascii_digit).count()
}

/// The places at which the numbers of names with the same texts differ.
pub fn varying(names: &[Numbered]) -> Vec<usize> {
    let differs = |&at: &usize| names.iter().any(|name| name.numbers[at] != names[0].numbers[at]);
    (0..names.first().map_or(0, |name| name.numbers.len())).filter(differs).collect()
}

/// The name for files with the same texts: what stands before the first dot, less counters and dates.
pub fn rotation_name(paths: &[&Path]) -> String {
    let own_name = default_name(paths[0]);
    if paths.iter().all(|path| default_name(path) == own_name) {
        return own_name;
    }
    let names: Vec<_> = paths.iter().map(|path| Numbered::of(path)).collect();
    let (varying, mut name) = (varying(&names), String::new());
    for (at, (text, number)) in names[0].texts.iter().zip(&names[0].numbers).enumerate() {
        if let Some((stem, _)) = text.split_once('.') {
            name += stem;
            break;
        } else if varying.contains(&at) || digits(number) >= DATE_DIGITS {
            name += text.trim_end_matches(SEPARATORS).trim_end_matches(|c| c == 'T' && text.len() == 1);
        } else {
            name += &format!("{text}{number}");
        }
    }
    Some(name.trim_matches(SEPARATORS)).filter(|name| !name.is_empty()).unwrap_or("capture").into()
}

/// The names of the taps for a file's interfaces. Labels that would not do in a name, such as those of
/// Windows, give way to numbers.
pub fn interface_names(file_name: &str, labels: &[String]) -> Vec<String> {
    const MAX_LABEL_BYTES: usize = 16;
    let is_plain = |label: &String| {
        label.len() <= MAX_LABEL_BYTES
            && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
    };
    let are_plain = labels.iter().all(is_plain);
    let name =
        |(at, label)| if are_plain { format!("{file_name}-{label}") } else { format!("{file_name}-{at}") };
    labels.iter().enumerate().map(name).collect()
}

/// For each of a tap's files, in time order: whether a counter in the names skips a file before it.
pub fn skips(paths: &[&Path]) -> Vec<bool> {
    let counters = counters(paths).unwrap_or_default();
    let known: HashSet<_> = counters.iter().collect();
    let skips = |pair: &[u32]| pair[1] > pair[0] && !known.contains(&(pair[0] + 1));
    let mut skips: Vec<_> = [false].into_iter().chain(counters.windows(2).map(skips)).collect();
    skips.resize(paths.len(), false);
    skips
}

/// For each of a tap's files, in time order: whether a counter in the names says that it is the next after the one before.
pub fn follows(paths: &[&Path]) -> Vec<bool> {
    let counters = counters(paths).filter(|_| is_one_run(paths)).unwrap_or_default();
    (0..paths.len())
        .map(|at| (1..counters.len()).contains(&at) && counters[at] == counters[at - 1] + 1)
        .collect()
}

/// Whether one run of `tcpdump -C` or `dumpcap -b` has named these files.
pub fn is_one_run(paths: &[&Path]) -> bool {
    paths.iter().all(|path| path.parent() == paths[0].parent() && path.extension().is_some())
        && counters(paths).is_some_and(|counters| HashSet::<_>::from_iter(counters).len() == paths.len())
}

/// Only the counters of `tcpdump -C` and `dumpcap -b` are certain to go up by one. Others may be times.
fn counters(paths: &[&Path]) -> Option<Vec<u32>> {
    let names: Vec<_> = paths.iter().map(|path| Numbered::of(path)).collect();
    let first = names.first().filter(|first| names.iter().all(|name| name.texts == first.texts))?;
    let at = *varying(&names).first()?;
    let is_tcpdumps = at + 1 == first.numbers.len() && first.texts[at].ends_with("cap");
    let is_dumpcaps =
        first.numbers[at].len() == 5 && first.numbers.get(at + 1).is_some_and(|n| n.len() == 14);
    let counter = |name: &Numbered| match &name.numbers[at][..] {
        "" => Some(0),
        number => number.parse().ok().filter(|_| number.len() < DATE_DIGITS),
    };
    names.iter().map(counter).collect::<Option<_>>().filter(|_| is_tcpdumps || is_dumpcaps)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn paths(names: &str) -> Vec<&Path> {
        names.split(' ').map(Path::new).collect()
    }

    #[test]
    fn a_rotation_is_named_without_its_counters_and_dates() {
        for (files, name) in [
            ("tap.pcap tap.pcap1.gz", "tap"),
            ("eth1-20260101-0000.pcap eth1-20260101-0001.pcap", "eth1"),
            ("ring_00001_20260101000000.pcapng ring_00002_20260101000030.pcapng", "ring"),
            ("20260101T1000-eth1.pcap 20260101T1005-eth1.pcap", "eth1"),
            ("1.pcap 2.pcap", "capture"),
            ("core-31Jan-Sat.pcap core-01Feb-Sun.pcap", "core"),
            ("august-1.pcap august-2.pcap", "august"),
        ] {
            assert_eq!(rotation_name(&paths(files)), name);
        }
    }

    #[test]
    fn a_taps_number_is_no_part_of_a_date() {
        for (files, is_date, is_one) in [
            ("e-2026-01-01T10:59.pcap e-2026-01-02T11:00.pcap", true, true),
            ("r_00001_20260101000000.pcapng r_00002_20260101000030.pcapng", true, true),
            ("20260101/e-235900.pcap 20260102/e-000000.pcap", true, true),
            ("a/e-235900.pcap b/e-000000.pcap", true, false),
            ("tap01-20260101-1000.pcap tap02-20260101-1001.pcap", true, false),
            ("20260101-1000-eth10.pcap 20260101-1001-eth11.pcap", true, false),
            ("vlan2001-20260101.pcap vlan2002-20260101.pcap", false, true),
        ] {
            let paths = paths(files);
            let serial = RotationNumbers::of(paths.iter().copied());
            assert_eq!(
                (serial.is_date, serial.rest(paths[0]) == serial.rest(paths[1])),
                (is_date, is_one),
                "{files}"
            );
        }
    }

    #[test]
    fn interfaces_are_numbered_unless_their_labels_are_plain() {
        assert_eq!(interface_names("m", &["eth0".into(), "eth1.7".into()]), ["m-eth0", "m-eth1.7"]);
        assert_eq!(interface_names("m", &["Wi-Fi 2".into(), "lo".into()]), ["m-0", "m-1"]);
    }

    #[test]
    fn only_true_counters_show_a_missing_file() {
        assert_eq!(skips(&paths("t.pcap t.pcap1 t.pcap3")), [false, false, true]);
        assert_eq!(skips(&paths("t.pcap2 t.pcap0 t.pcap1")), [false; 3]);
        assert_eq!(
            skips(&paths("r_00001_20260101000000.pcapng r_00003_20260101000100.pcapng")),
            [false, true]
        );
        assert_eq!(skips(&paths("t-1055.pcap t-1100.pcap t-1105.pcap")), [false; 3]);
    }
}
