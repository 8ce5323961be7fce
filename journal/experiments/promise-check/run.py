#!/usr/bin/env python3
"""Checks the promises from outside, on a cluster of real processes.

    run.py PROGRAMS NEW-DIR SCENARIO SEED SECONDS    records a run, and judges it
    run.py PROGRAMS DIR judge                        judges it again
    run.py PROGRAMS DIR tamper                       shows that doctored evidence of `targets` or `soak` fails

PROGRAMS holds `crosstap` and `crosstap-faults`. It needs root, `duckdb` and the fault test's tools, and `targets`
needs the Python packages of `.ci/run`. `pause` takes at least 480 seconds.
"""

import os
import sys
import threading
import traceback
from pathlib import Path

from clients import keep_records
from fault_plans import ALL
from rig import Rig
from verdict import judge, tamper

ISOLATED = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def record(programs: Path, folder: Path, name: str, seed: int, seconds: int) -> None:
    if os.getpid() != 1:
        os.execvp("unshare", [*ISOLATED, sys.executable, *sys.argv])
    rig = Rig(programs, folder, seed)
    threading.excepthook = lambda failure: rig.require(False, repr(failure.exc_value))
    try:
        ALL[name](rig, seconds)
    except (OSError, RuntimeError):
        rig.require(False, traceback.format_exc())
        rig.heal()
        rig.finish()
    if any((folder / "shipped").iterdir()):
        keep_records(rig, rig.sink, "records")


def main() -> None:
    if len(sys.argv) not in (4, 6):
        sys.exit(__doc__)
    programs, folder, name = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), sys.argv[3]
    if name == "tamper":
        sys.exit(not tamper(programs, folder))
    if name != "judge":
        record(programs, folder, name, int(sys.argv[4]), int(sys.argv[5]))
    problems, figures = judge(programs, folder)
    print(f"{folder.name}: {'FAILED' if problems else 'ok'}", *problems, *figures, sep="\n  ")
    sys.exit(bool(problems))


if __name__ == "__main__":
    main()
