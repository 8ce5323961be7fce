"""What is noted during a run: each machine's load, the cluster's status, and when files appear in the sink."""

import contextlib
import json
import os
import subprocess
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from plan import BUCKET

Note = dict[str, Any]
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def keep_noting(path: Path, pause: float, look: Callable[[], Iterator[Note]]) -> None:
    """Appends what `look` finds to `path`, with the time at which it had found it."""
    with path.open("a", buffering=1) as file:
        while True:
            try:
                file.writelines(json.dumps({"at": round(time.time(), 2), **note}) + "\n" for note in look())
            except (OSError, ValueError, subprocess.SubprocessError) as error:
                print(f"{time.time():.1f} {path.name}: {error}", flush=True)
            time.sleep(pause)


def read_notes(path: Path) -> list[Note]:
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]


def machine_totals() -> Note:
    cpu = [int(field) / TICKS_PER_S for field in Path("/proc/stat").read_text().split()[1:9]]
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's bytes show on two interfaces.
    received, sent = (max(int(link[column]) for link in links if link[0] != "lo") for column in (1, 9))
    busy = round(sum(cpu[:3] + cpu[5:7]), 2)
    return {"busy": busy, "idle": cpu[3], "iowait": cpu[4], "stolen": cpu[7], "received": received, "sent": sent}


def node_threads(pid: int, known: dict[str, tuple[str, float, float]]) -> Iterator[Note]:
    """The seconds that each kind of a node's threads has run, and has waited for a core. `known` keeps ended ones."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            name, (ran_ns, waited_ns, _) = (task / "comm").read_text(), (task / "schedstat").read_text().split()
            kind = "workers" if name.startswith("worker-") else "disk" if name.startswith("disk-") else "others"
            known[task.name] = (kind, int(ran_ns) / 1e9, int(waited_ns) / 1e9)
    totals = dict.fromkeys(("workers", "disk", "others", "workers_waiting"), 0.0)
    for kind, ran, waited in known.values():
        totals[kind] += ran
        totals["workers_waiting"] += waited if kind == "workers" else 0
    yield {key: round(total, 3) for key, total in totals.items()} | machine_totals()


def machine(pids: list[int]) -> Iterator[Note]:
    """CPU seconds and bytes so far, of the machine and of the run's programs on it."""
    paths = [Path(f"/proc/{pid}/stat") for pid in pids]
    stats = [path.read_text().rpartition(")")[2].split() for path in paths if path.exists()]
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    yield {
        **machine_totals(),
        "resent": int(counts[names.index("RetransSegs")]),
        "own": sum(int(stat[11]) + int(stat[12]) for stat in stats) / TICKS_PER_S,
        "resident": sum(int(stat[21]) for stat in stats) * os.sysconf("SC_PAGE_SIZE"),
    }


def status() -> Iterator[Note]:
    answer = subprocess.run(["crosstap", "status", "--json"], capture_output=True, timeout=10, check=False)
    whole = json.loads(answer.stdout)
    loads = [node["load"] for node in whole["nodes"] if node["load"]]
    counters = [tap["books"] for tap in whole["taps"] if tap["books"]]
    marks_us = [tap["watermark_us"] for tap in whole["taps"] if tap["watermark_us"]]
    yield {
        **{key: whole[key] for key in ("leader", "finished", "committed_us", "outbox_files", "paused_shards")},
        **whole["totals"],
        **{key: sum(load[key] for load in loads) for key in ("established", "half_open", "table_bytes")},
        **{key: sum(tap[key] for tap in counters) for key in ("read", "refused", "dropped", "sent_bytes")},
        "oldest_watermark_us": min(marks_us, default=0),
        "usage": [node["usage"] for node in whole["nodes"]],
        "watermarks_us": marks_us,
        "shards": [node["shards"] if node["up"] else None for node in whole["nodes"]],
    }


def record_files(endpoint: str, prefix: str) -> Iterator[str]:
    query = {"list-type": "2", "prefix": prefix}
    while True:
        with urllib.request.urlopen(f"{endpoint}/{BUCKET}?{urllib.parse.urlencode(query)}", timeout=20) as reply:
            page = ElementTree.parse(reply)
        keys = (key.text or "" for key in page.iterfind(".//{*}Key"))
        yield from (key for key in keys if key.endswith(".parquet"))
        token = page.findtext(".//{*}NextContinuationToken")
        if not token:
            return
        query["continuation-token"] = token


def new_files(endpoint: str, seen: set[str], listed_at: dict[str, float]) -> Iterator[Note]:
    """Lists the last minutes' folders. A file that is older than those would be far past its deadline.

    Each note also says when the last listing began that lacked the file, so the file came between its two times."""
    minutes = [time.strftime("%Y-%m-%d/%H/%M/", time.gmtime(time.time() - 60 * back)) for back in range(3)]
    for folder in [*minutes, "long/"]:
        began, absent_at = time.time(), listed_at.get(folder, 0)
        new = set(record_files(endpoint, f"run/connections/{folder}")) - seen
        seen |= new
        listed_at[folder] = began
        yield from ({"key": key, "absent_at": absent_at} for key in new)
