#!/usr/bin/env python3
"""Checks that every link in the Markdown files resolves, and that the known issues name exactly the expected failures.

Run it in the repository's root.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

KNOWN_ISSUES = Path("docs/known-issues.md")


def tracked(*patterns: str) -> list[Path]:
    return [Path(line) for line in subprocess.check_output(["git", "ls-files", *patterns], text=True).splitlines()]


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links() -> Iterator[str]:
    for page in tracked("*.md"):
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose(page)):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                yield f"{page}: the link to {link} leads nowhere"


def mislisted_tests() -> Iterator[str]:
    sources = "".join(path.read_text() for path in tracked("crates/*.rs", "tools/*.rs"))
    expected_failures = set(re.findall(r"(?ms)^\s*#\[should_panic.*?\bfn (\w+)", sources))
    last_cells = re.findall(r"(?m)\|([^|\n]*)\|$", KNOWN_ISSUES.read_text())
    listed = set(re.findall(r"`(\w+)`", "".join(last_cells)))
    for test in sorted(expected_failures - listed):
        yield f"{KNOWN_ISSUES} lacks {test}, which is expected to fail"
    for test in sorted(listed - expected_failures):
        yield f"{KNOWN_ISSUES} names {test}, but no such test is expected to fail"


if __name__ == "__main__":
    sys.exit("\n".join([*broken_links(), *mislisted_tests()]) or None)
