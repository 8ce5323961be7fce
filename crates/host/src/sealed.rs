//! The bytes of a state file.
//!
//! A first line holds the checksum of the rest. A file without one is an earlier release's, which only its parser can judge.

const HEADING: &str = "# crosstap state, crc32 ";

/// The bytes of a state file with this content, for one that is stored by other means.
pub fn seal(content: &[u8]) -> Vec<u8> {
    [format!("{HEADING}{:08x}\n", crc32fast::hash(content)).as_bytes(), content].concat()
}

/// The content of such a file. `None` if it is damaged.
pub fn unseal(file: &[u8]) -> Option<&[u8]> {
    // A heading that is damaged or cut short must not pass for none.
    let alike = file.iter().zip(HEADING.as_bytes()).filter(|(own, right)| own == right).count();
    if 2 * alike < file.len().min(HEADING.len()) {
        return Some(file);
    }
    file.get(seal(&[]).len()..).filter(|content| seal(content) == file)
}
