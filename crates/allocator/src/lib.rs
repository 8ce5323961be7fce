//! mimalloc, compiled with small pages. The workspace's other crates depend on it under the name `mimalloc`.
//!
//! mimalloc keeps a half-empty page for each thread and size. Pages a quarter as large waste that much less: see
//! journal/resident-memory.md.

pub use mimalloc::*;

#[cfg(all(test, target_arch = "x86_64", target_os = "linux", target_env = "gnu"))]
mod tests {
    #[test]
    fn the_copy_with_small_pages_is_the_one_that_is_linked() {
        assert_eq!(crate::Arena::min_size(), 4 << 20);
    }
}
