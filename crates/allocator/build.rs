//! Compiles mimalloc's own sources with smaller pages.
//!
//! `libmimalloc-sys` takes that setting only from the environment, and `cargo install --git` ignores
//! `.cargo/config.toml`. This copy is linked whole, so the linker finds nothing left to take from that crate's.

use std::env;
use std::path::PathBuf;

/// The smallest page has 2^14 bytes, where mimalloc's default is 2^16.
const PAGE_SHIFT: &str = "14";

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // mimalloc's pages may not be smaller than the system's, which can have 64 KiB on other processors.
    if env::var("TARGET").as_deref() != Ok("x86_64-unknown-linux-gnu") {
        return;
    }
    let include = PathBuf::from(env::var_os("DEP_MIMALLOC_INCLUDE").expect("libmimalloc-sys sets it"));
    cc::Build::new()
        .file(include.with_file_name("src").join("static.c"))
        .include(include)
        .define("MI_ARENA_SLICE_SHIFT", PAGE_SHIFT)
        // These are the settings that libmimalloc-sys has for this target.
        .define("MI_DEBUG", "0")
        .define("NDEBUG", "1")
        .define("MI_NO_CXX_NEW_HANDLER", "1")
        .flags(["-fvisibility=hidden", "-Wno-unknown-pragmas", "-ftls-model=initial-exec"])
        .link_lib_modifier("+whole-archive")
        .compile("mimalloc_small_pages");
}
