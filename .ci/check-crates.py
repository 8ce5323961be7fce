"""Checks the rules between crates that the compiler does not know."""

import json
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from itertools import product
from pathlib import Path

# These do no I/O, so that the simulator and the fuzzers can drive them.
LOGIC = [
    "clocks",
    "packet",
    "slice",
    "feed",
    "tcp",
    "conntrack",
    "record",
    "export",
    "protocol",
    "cluster",
    "timing",
    "verdict",
]
# `report` needs it only in a test.
NEED_UNSAFE = ["capture", "mirror", "packet", "report", "testkit"]


def dependencies(crate: str) -> list[str]:
    """Everything that is built into the crate, however indirectly."""
    command = f"cargo tree --locked -p crosstap-{crate} -e normal --prefix none"
    tree = subprocess.check_output(command.split(), text=True)
    return [line.split()[0] for line in tree.splitlines()]


def misplaced_targets() -> Iterator[str]:
    """The workspace's Cargo.toml says why some manifests are hidden. Cargo finds no targets by itself for those."""
    metadata = subprocess.check_output(
        ["cargo", "metadata", "--no-deps", "--format-version=1"]
    )
    for package in json.loads(metadata)["packages"]:
        manifest, targets = Path(package["manifest_path"]), package["targets"]
        if manifest.parent.name == ".package":
            listed = {Path(target["src_path"]).resolve() for target in targets}
            for folder, file in product(
                ["tests", "examples", "src/bin"], ["*.rs", "*/main.rs"]
            ):
                for source in (
                    set(manifest.resolve().parents[1].glob(f"{folder}/{file}")) - listed
                ):
                    yield f"{manifest} does not list {source}"
        elif package["name"] != "crosstap" and any(
            "bin" in target["kind"] for target in targets
        ):
            yield f"{manifest} has a binary, and so belongs in .package/"


def main() -> None:
    faults = [
        f"{crate} depends on tokio; see `cargo tree -p crosstap-{crate} -i tokio`"
        for crate in LOGIC
        if "tokio" in dependencies(crate)
    ]
    for manifest in [
        *Path("crates").glob("*/Cargo.toml"),
        *Path("tools").glob("**/Cargo.toml"),
    ]:
        lints = tomllib.loads(manifest.read_text()).get("lints", {})
        if manifest.parent.name in NEED_UNSAFE:
            if lints.get("rust", {}).get("unsafe_code") != "deny":
                faults.append(f'{manifest} lacks `unsafe_code = "deny"`')
        elif not lints.get("workspace"):
            faults.append(f"{manifest} lacks `[lints] workspace = true`")
    faults.extend(misplaced_targets())
    if faults:
        sys.exit("\n".join(faults))


if __name__ == "__main__":
    main()
