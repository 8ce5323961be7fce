"""Fails if over five files of a crate import each other in a circle.

None of the files in such a circle can be understood without all the others. An import
counts towards the file that defines the item, whichever module re-exports it. Test
modules do not count. The arguments are crates' folders, by default all.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

LARGEST_CIRCLE = 5

USE = re.compile(r"(\bpub\S* )?\buse ([^;]*);")
COMMENT_OR_TEXT = re.compile(r"""//[^\n]*|'\\?"'|"(?:[^"\\]|\\.)*\"""", re.DOTALL)
TEST_MODULE = re.compile(
    r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{(?s:.*?)^\}", re.MULTILINE
)
PATH_IN_CODE = re.compile(r"(?<![:\w])[a-z]\w*(?:::\w+)+")

RustPath = tuple[str, ...]
# By module, the names that it takes from each other module.
Imports = dict[RustPath, dict[RustPath, set[str]]]


@dataclass
class Module:
    file: Path
    # The path behind each name that a `use` brings in.
    aliases: dict[str, RustPath]
    # The paths that its own code needs, which leaves out plain re-exports.
    needs: list[RustPath]


def leaves(tree: str) -> Iterator[tuple[str, RustPath]]:
    """The names and paths in a `use` tree such as `a::{b, c::d as e}`."""
    prefixes: list[RustPath] = [()]
    for text, mark in re.findall(r"([^{},]*)([{},])", tree + ","):
        written, _, alias = text.strip().partition(" as ")
        path = prefixes[-1] + tuple(filter(None, written.split("::")))
        if mark == "{":
            prefixes.append(path)
        elif written:
            yield alias or path[-1], path
        if mark == "}":
            prefixes.pop()


def read_module(file: Path) -> Module:
    source = TEST_MODULE.sub("", COMMENT_OR_TEXT.sub("", file.read_text()))
    code = USE.sub("", source)
    words = set(re.findall(r"\w+", code))
    needs = [tuple(path.split("::")) for path in PATH_IN_CODE.findall(code)]
    aliases = {}
    for visibility, tree in USE.findall(source):
        for name, path in leaves(tree):
            aliases[name] = path
            if not visibility or name in words:
                needs.append(path)
    return Module(file, aliases, needs)


def read_crate(folder: Path) -> dict[RustPath, Module]:
    modules: dict[RustPath, Module] = {}
    for file in sorted(folder.glob("src/**/*.rs")):
        path = file.relative_to(folder / "src").with_suffix("").parts
        if path[-1] in ("mod", "lib", "main"):
            path = path[:-1]
        if "tests" not in path:
            modules.setdefault(path, read_module(file))
    return modules


def home(
    modules: dict[RustPath, Module], at: RustPath, path: RustPath
) -> RustPath | None:
    """The module that defines what `at` calls `path`, if that is in this crate."""
    if path[0] not in ("crate", "super", "self") and (*at, path[0]) not in modules:
        return None
    for name in path:
        if name == "crate":
            at = ()
        elif name == "super":
            at = at[:-1]
        elif (*at, name) in modules:
            at = (*at, name)
        elif name != "self":
            alias = modules[at].aliases.get(name)
            return home(modules, at, alias) if alias and name != "*" else at
    return at


def imports_of(modules: dict[RustPath, Module]) -> Imports:
    imports: Imports = {at: defaultdict(set) for at in modules}
    for at, module in modules.items():
        for path in module.needs:
            other = home(modules, at, path)
            if other is not None and other != at:
                imports[at][other].add(path[-1])
    return imports


def circles(imports: Imports) -> set[frozenset[RustPath]]:
    """The largest groups in which every module leads to every other."""
    reached = {at: {at, *others} for at, others in imports.items()}
    for between, onward in reached.items():
        for others in reached.values():
            if between in others:
                others |= onward
    return {
        frozenset(other for other in others if at in reached[other])
        for at, others in reached.items()
    }


def faults(folder: Path) -> Iterator[str]:
    modules = read_crate(folder)
    imports = imports_of(modules)
    for circle in circles(imports):
        if len(circle) > LARGEST_CIRCLE:
            yield f"{len(circle)} files of {folder} import each other in a circle:"
            for at in sorted(circle):
                taken = [
                    f"{'::'.join(other) or 'crate'} ({', '.join(sorted(names))})"
                    for other, names in sorted(imports[at].items())
                    if other in circle
                ]
                yield f"  {modules[at].file.relative_to(folder)}: {'; '.join(taken)}"


def main() -> None:
    everything = [*Path("crates").glob("*"), *Path("tools").glob("*")]
    folders = [Path(argument) for argument in sys.argv[1:]] or sorted(everything)
    if lines := [line for folder in folders for line in faults(folder)]:
        sys.exit("\n".join(lines))


if __name__ == "__main__":
    main()
