//! The `crosstap` program, for this crate's tests. Cargo rebuilds only the tested package's own binaries,
//! so the `crosstap` in the target folder may be older than the source.

fn main() -> std::process::ExitCode {
    crosstap::main()
}
