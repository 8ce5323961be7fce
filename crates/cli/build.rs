//! Warns if the allocator is built without its setting in `.cargo/config.toml`, a file that `cargo install --git` ignores.
//!
//! mimalloc takes that setting only from the environment, so no manifest or build script can pass it on.

use std::env;

fn main() {
    println!("cargo::rerun-if-env-changed=MIMALLOC_DEFINES");
    let is_x86_64 = env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|arch| arch == "x86_64");
    if is_x86_64 && env::var_os("MIMALLOC_DEFINES").is_none() {
        println!(
            "cargo::warning=this build's nodes will take more memory for each connection. \
             To avoid that, build with MIMALLOC_DEFINES=MI_ARENA_SLICE_SHIFT=14 in the environment"
        );
    }
}
