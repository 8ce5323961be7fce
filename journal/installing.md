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

## The allocator's pages
The page size is a constant in mimalloc's C. Its crate has no feature for it, and reads it only from `MIMALLOC_DEFINES` in the environment.

| Option | Why, or why not |
|---|---|
| Warn if the variable is absent, and give it in the manual | Built first. Every user had to know of it |
| Options at run time | [Those that were tried](resident-memory.md#attempts) saved less memory, or cost CPU |
| A fork of the crate, through `[patch]` | Not built. It would put a copy of mimalloc in the repository |
| **`crates/allocator` compiles the crate's own sources again, with the constant** | Nothing is copied. It repeats the crate's compiler flags, so it pins the crate's version |

The new object is linked whole, so the linker takes nothing from the crate's own. A test checks the page size. In the `dev` profile the object file has the same bytes as the one that the variable gave, so nothing was timed.
Targets other than `x86_64-unknown-linux-gnu` keep mimalloc's usual pages.

One setting is left in `.cargo/config.toml`. Without `AWS_LC_SYS_NO_JITTER_ENTROPY=1`, an installed binary also seeds its random generator from CPU jitter, which costs 30 ms at a process's start.

## Runs
- **From a `file://` URL,** at e53a80e5 with these changes, with no name and without `--locked`: it installed and gave the warning. Outside the checkout, that binary ran `demo` and
  about 50 of the manual's commands, with files, veth interfaces and a `tcpdump` pipe. All exited with 0. Those for S3, ClickHouse, Kafka, systemd, Docker and fuzzing were not run.
- **The same at ad118af3,** with `--locked` and the variable: no warning, and the same commands passed. A first try failed to compile, because it reused the earlier commit's `--target-dir`, whose crates Cargo took for fresh.
- **The Debian package,** at 30701ad6: it built with no warning, `apt-get install` took it, `demo` ran outside the checkout, and the four units passed `systemd-analyze verify`.
- **Both at b08d0222,** after the last change to the product in 0.7.0: `cargo install --locked --git file://…` with no name, and `packaging/build-deb` with `apt-get install`.
  Outside the checkout, each binary ran `demo` (54,057 connections, none partial) and every `crosstap` and `duckdb` command of the README. All that end by themselves exited with 0.
  `up` and two live taps on veths, in a network namespace, were sent 20 connections of 460 packets, and the sink had 20 records of 460. The rest of the manual's commands were not run again.

The changelog was then compared with each commit to the product since 019a842e. It lacked four changes, which were added: spare copies that are dealt out evenly, rings that are read side by side,
the coding threads' memory, and the wait before a node returns memory. Later changes to pauses, turns and ClickHouse's table concern features that are new in 0.7.0, and have no line of their own. Nor have pure savings of CPU time.
