//! Re-encodes real deltas in other ways. See journal/commit-deltas.md.
//!
//! `delta-encodings DIR 2000ms`, where DIR was written by the tracker benchmark's `--dump`.

use std::time::Instant;

use hashbrown::HashMap;

struct Entry<'a> {
    name: &'a [u8],
    body: &'a [u8],
    is_full: bool,
}

fn number(input: &mut &[u8]) -> usize {
    u64::from_le_bytes(input.split_off(..8).unwrap().try_into().unwrap()) as usize
}

fn entries(mut input: &[u8]) -> Vec<Entry<'_>> {
    let input = &mut input;
    *input = &input[2 + 5 * 8..];
    let gaps = number(input);
    *input = &input[gaps * 24 + 8..];
    assert_eq!(number(input), 0, "these runs evict nothing");
    let mut entries = Vec::new();
    for key_bytes in [12, 36] {
        for is_full in [false, true] {
            for _ in 0..number(input) {
                let name = input.split_off(..1 + key_bytes).unwrap();
                let len = match *input.split_off_first().unwrap() {
                    255 => number(input),
                    len => len.into(),
                };
                entries.push(Entry { name, body: input.split_off(..len).unwrap(), is_full });
            }
        }
        let removed = number(input);
        *input = &input[removed..];
    }
    entries
}

fn main() {
    let [_, dir, prefix] = &std::env::args().collect::<Vec<_>>()[..] else { panic!("give DIR and PREFIX") };
    let mut paths: Vec<_> = std::fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()).collect();
    paths.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with(prefix));
    paths.sort();
    let deltas: Vec<_> = paths.iter().map(|path| std::fs::read(path).unwrap()).collect();
    let parsed: Vec<_> = deltas.iter().map(|delta| entries(delta)).collect();
    let count = parsed.iter().map(Vec::len).sum::<usize>() as f64;
    for is_full in [false, true] {
        let kind = parsed.iter().flatten().filter(|entry| entry.is_full == is_full);
        let (n, bytes) =
            kind.fold((0, 0), |(n, bytes), entry| (n + 1, bytes + entry.name.len() + 1 + entry.body.len()));
        println!("full={is_full}: {} entries a delta, {} B each", n / deltas.len(), bytes / n);
    }
    let whole = deltas.iter().map(Vec::len).sum::<usize>() as f64;
    let report = |name: &str, encode: &mut dyn FnMut(usize) -> usize| {
        let start = Instant::now();
        let bytes: usize = (0..deltas.len()).map(encode).sum();
        let ns = start.elapsed().as_nanos() as f64;
        println!(
            "{name}: {:.0}% of the bytes, {:.0} ns more an entry",
            100.0 * bytes as f64 / whole,
            ns / count
        );
    };
    report("LZ4", &mut |at| lz4_flex::compress(&deltas[at]).len());
    report("zstd -1", &mut |at| zstd::bulk::compress(&deltas[at], -1).unwrap().len());
    report("zstd 1", &mut |at| zstd::bulk::compress(&deltas[at], 1).unwrap().len());

    // A number in place of the key, and only the bytes that differ from the entry's last version. The
    // first delta is whole, as one in every idle timeout would have to be.
    let mut last: HashMap<&[u8], &[u8]> = HashMap::new();
    let mut out = Vec::new();
    report("changed bytes only", &mut |at| {
        out.clear();
        for entry in &parsed[at] {
            match if entry.is_full { last.insert(entry.name, entry.body) } else { None } {
                None => [entry.name, &[0], entry.body].iter().for_each(|part| out.extend_from_slice(part)),
                Some(old) => {
                    out.extend_from_slice(&[0; 4]);
                    for (group, bytes) in entry.body.chunks(8).enumerate() {
                        let mask = out.len();
                        out.push(0);
                        for (bit, &byte) in bytes.iter().enumerate() {
                            if old.get(8 * group + bit) != Some(&byte) {
                                out[mask] |= 1 << bit;
                                out.push(byte);
                            }
                        }
                    }
                }
            }
        }
        out.len()
    });
}
