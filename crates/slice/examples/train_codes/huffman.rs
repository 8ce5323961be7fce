//! Huffman codes of limited length, by the package-merge algorithm of Larmore and Hirschberg.

/// The length of each of two or more symbols' words.
pub fn lengths(weights: &[f64], longest: u32) -> Vec<u32> {
    // Each package has its weight and its symbols.
    let mut packages: Vec<(f64, Vec<usize>)> = Vec::new();
    for _ in 0..longest {
        packages =
            packages.as_chunks().0.iter().map(|[a, b]| (a.0 + b.0, [&a.1[..], &b.1].concat())).collect();
        packages.extend(weights.iter().enumerate().map(|(symbol, &weight)| (weight, vec![symbol])));
        packages.sort_by(|a, b| a.0.total_cmp(&b.0));
    }
    let mut lengths = vec![0; weights.len()];
    for (_, symbols) in &packages[..2 * weights.len() - 2] {
        symbols.iter().for_each(|&symbol| lengths[symbol] += 1);
    }
    lengths
}
