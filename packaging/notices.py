"""Prints the licence notices of every crate that is built into `crosstap`."""

import json
import re
import subprocess
from collections import defaultdict
from pathlib import Path

NOTICE = re.compile(
    r"((un)?licen[cs]e|copying|copyright|notice)(?!.*\.(rs|sh)$)", re.IGNORECASE
)
# xz's and OpenSSL's GPL texts cover their scripts and tools, which are not built.
# zstd offers the GPL or a BSD licence, and we take the latter.
NOT_APPLICABLE = re.compile(r"xz/COPYING\.L?GPL|zstd/COPYING$|openssl/external/")


def cargo(arguments: str) -> str:
    return subprocess.check_output(["cargo", *arguments.split(), "--locked"], text=True)


def notice_files(folder: Path) -> list[Path]:
    """Those in subfolders too, where crates keep the C libraries that they bundle."""
    return [
        file
        for file in sorted(folder.rglob("*"))
        if NOTICE.match(file.name)
        and file.is_file()
        and not NOT_APPLICABLE.search(str(file))
    ]


def main() -> None:
    tree = cargo("tree -p crosstap -e normal --prefix none")
    # It is only a build script's dependency, but brings a library that is linked.
    tree += cargo("tree -p openssl-src --depth 0 --prefix none")
    built = {" ".join(line.split()[:2]) for line in tree.splitlines()}
    metadata = cargo("metadata --format-version 1 --filter-platform host-tuple")
    crates_by_text: dict[str, list[str]] = defaultdict(list)
    print(
        "crosstap is licensed under MIT OR Apache-2.0. It is built from these crates:"
    )
    for package in json.loads(metadata)["packages"]:
        crate = f"{package['name']} v{package['version']}"
        if package["source"] is None or crate not in built:
            continue
        print(f"{crate}: {package['license']}")
        files = notice_files(Path(package["manifest_path"]).parent)
        for file in files:
            crates_by_text[file.read_text(errors="replace").strip()].append(crate)
        if not files:
            authors = ", ".join(package["authors"]) or "its authors"
            print(f"    By {authors}. It ships no notice; see {package['repository']}")
    for text, crates in crates_by_text.items():
        print(f"\n{'=' * 78}\nFrom {', '.join(sorted(set(crates)))}:\n\n{text}")


if __name__ == "__main__":
    main()
