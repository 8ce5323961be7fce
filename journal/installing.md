# Installing from Git

## Problem
`cargo install --git URL` failed with "multiple packages with binaries found". With the package's name it worked, but ignored `.cargo/config.toml`, and so
lost the [allocator's smaller pages](resident-memory.md#smaller-pages) without a word.

Cargo's `read_packages` walks the whole checkout and skips only hidden folders, submodules and `target`. The workspace's `default-members` and `exclude` play no part.
`select_pkg` then needs exactly one package with a binary, even one behind `required-features`. Examples count only if no package has a binary.
We had eleven: the product, three tools, the fuzzers and six experiments.

## Options
Only the last was built.

| Option | Why, or why not |
|---|---|
| The tools' programs as examples | `cargo run -p crosstap-sim` and `target/release/crosstap-faults` would stop working. The fault test's own tests find their programs through `CARGO_BIN_EXE_*`, which examples lack |
| As binaries of the product's package, behind a feature | The same commands would stop working, and the fault test depends on that package. `cargo-fuzz` needs a package with binaries in either case |
| **Their manifests in a hidden folder, `.package/`** | Sources, names and commands stay, but for `--fuzz-dir`. The manifest is in an unusual place, and must list its tests and examples. CI checks that it does |

mimalloc's crate has no feature for the page size, and reads it only from the environment. Keeping the setting under `--git` would take a fork of that crate.
So a build script warns if the variable is absent, and the manual gives it.

## Runs
- **From a `file://` URL,** at e53a80e5 with these changes, with no name and without `--locked`: it installed and gave the warning. Outside the checkout, that binary ran `demo` and
  about 50 of the manual's commands, with files, veth interfaces and a `tcpdump` pipe. All exited with 0. Those for S3, ClickHouse, Kafka, systemd, Docker and fuzzing were not run.
- **The same at ad118af3,** with `--locked` and the variable: no warning, and the same commands passed. A first try failed to compile, because it reused the earlier commit's `--target-dir`, whose crates Cargo took for fresh.
- **The Debian package,** at 30701ad6: it built with no warning, `apt-get install` took it, `demo` ran outside the checkout, and the four units passed `systemd-analyze verify`.
