"""Judges a run twice: with the fault test's checker, and from the taps' answers, the sink and the generator's truth."""

import json
import shutil
import subprocess
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def lines(path: Path) -> list[str]:
    return path.read_text().splitlines() if path.exists() else []


def run(*command: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)


def query(sql: str) -> dict[str, int]:
    answer = run("duckdb", "-json", "-c", f"SET threads = 2; {sql}")
    if answer.returncode:
        raise RuntimeError(answer.stderr)
    return {name: int(value or 0) for name, value in json.loads(answer.stdout)[0].items()}


def count(folder: Path) -> dict[str, int]:
    """A slice is owed if an agent was told that it is counted, or if two agents left it to each other."""
    owed = query(f"""
        SELECT sum(packets) FILTER (counted > 0 OR (left_over > 1 AND left_over = answers)) AS owed,
            sum(packets) FILTER (counted = 0 AND left_over < answers) AS lost, count(*) FILTER (counted > 1) AS twice
        FROM (SELECT max(packets) AS packets, count(*) AS answers, count(*) FILTER (verdict = 'counted') AS counted,
                count(*) FILTER (verdict = 'overlap') AS left_over
            FROM read_json('{folder}/histories/*', format = 'newline_delimited', columns = {{tap: 'TEXT',
                event: 'TEXT', shard: 'INT', step_us: 'BIGINT', packets: 'BIGINT', verdict: 'TEXT'}})
            WHERE event = 'answer' GROUP BY tap, shard, step_us)""")
    return owed | query(f"""
        SELECT sum(c2s_sightings + s2c_sightings) AS exported, count(*) AS records, count(*) FILTER (partial) AS partial,
            count(*) - count(DISTINCT (client_ip, client_port, server_ip, server_port, first_seen, client_isn)) AS copies
        FROM '{folder}/sink/connections/**/*.parquet'""")


def judge(programs: Path, folder: Path) -> tuple[list[str], list[str]]:
    """Returns the problems, and the figures."""
    problems, figures = lines(folder / "problems"), [str(dict(sorted(Counter(lines(folder / "events")).items())))]
    with ThreadPoolExecutor() as pool:
        checking = pool.submit(run, programs / "crosstap-faults", "check", folder)
        counts = count(folder)
        profile = json.loads(lines(folder / "notes.jsonl")[0])["profile"]
        gaps = ["--gaps"] * bool(counts["partial"])
        truth = run(programs / "crosstap", "verify", folder / "sink", "--profile", profile, *gaps)
        checked = checking.result()
    figures.append(str(counts))
    if counts["owed"] != counts["exported"] or counts["twice"] or counts["copies"]:
        problems.append("counts: the sink does not have each acknowledged packet once")
    if truth.returncode:
        problems.append(f"truth: {(truth.stdout + truth.stderr)[-1500:]}")

    (folder / "verdict").write_text(checked.stdout + checked.stderr)
    silences = [line.split("no answers for ")[1] for line in checked.stdout.splitlines() if "no answers for" in line]
    figures.append(f"at most {max((float(line.split()[0]) for line in silences), default=0)} s without answers")
    verdict = "\n".join(line for line in lines(folder / "verdict") if "no answers for" not in line)
    (problems if checked.returncode else figures).append(f"checker: {verdict}")

    records = Counter(lines(folder / "records"))
    for path in sorted((folder / "shipped").iterdir()):
        shipped = Counter(lines(path))
        repeats = shipped.total() - len(shipped)
        figures.append(f"{path.name}: {len(shipped)} records, {repeats} repeats")
        if len(records) != counts["records"] or set(shipped) != set(records) or repeats * path.name.endswith("once"):
            problems.append(f"shipper: {path.name} lacks {len(records - shipped)}, or has others, or repeats")
    return problems, figures


def edit_line(path: Path, word: str, change: Callable[[str], list[str]]) -> None:
    """Replaces the first line that has the word."""
    all_lines = lines(path)
    at = min(at for at, line in enumerate(all_lines) if word in line)
    all_lines[at : at + 1] = change(all_lines[at])
    path.write_text("".join(line + "\n" for line in all_lines))


def tamper(programs: Path, folder: Path) -> bool:
    """Doctors copies of a sound run that had a shipper named `steady-once`. The right check must catch each."""
    copy = folder.with_name(f"{folder.name}-doctored")

    def record_file() -> Path:
        return max(copy.glob("sink/connections/**/*.parquet"), key=lambda path: path.stat().st_size)

    def delay(line: str) -> list[str]:
        arrival = json.loads(line)
        return [json.dumps(arrival | {"wall_us": arrival["wall_us"] + 32_000_000})]

    def alter() -> None:
        path = record_file()
        changed = "SELECT * REPLACE (c2s_bytes + (row_number() OVER () = 1)::UBIGINT AS c2s_bytes)"
        query(f"COPY ({changed} FROM '{path}') TO '{copy}/altered.parquet'; SELECT 1")
        (copy / "altered.parquet").replace(path)

    def refuse(line: str) -> list[str]:
        return [line.replace('"counted"', '"refused"')]

    arrivals, shipped = copy / "arrivals.jsonl", copy / "shipped/steady-once"
    history = copy / "histories" / max(path.name for path in (folder / "histories").iterdir())
    ways: list[tuple[str, str, Callable[[], object]]] = [
        ("a file is missing from the sink", "counts:", lambda: record_file().unlink()),
        ("a file is there twice", "counts:", lambda: shutil.copy(record_file(), record_file().with_stem("x"))),
        ("a record is altered", "truth:", alter),
        ("a file never arrived", "CountedOnce", lambda: edit_line(arrivals, ".parquet", lambda _: [])),
        ("a file arrived twice", "OneRecord", lambda: edit_line(arrivals, ".parquet", lambda line: [line] * 2)),
        ("a file is late", "Deadline", lambda: edit_line(arrivals, ".parquet", delay)),
        ("a counted slice was refused", "counts:", lambda: edit_line(history, '"verdict":"counted"', refuse)),
        ("a shipped row is missing", "shipper:", lambda: edit_line(shipped, "", lambda _: [])),
        ("a row is shipped twice", "shipper:", lambda: edit_line(shipped, "", lambda line: [line] * 2)),
    ]
    caught = []
    for what, check, doctor in ways:
        shutil.copytree(folder, copy, ignore=shutil.ignore_patterns("clickhouse", "data", "logs"))
        doctor()
        caught.append(any(check in problem for problem in judge(programs, copy)[0]))
        print(f"{'caught' if caught[-1] else 'MISSED'} by {check.rstrip(':')}: {what}", flush=True)
        shutil.rmtree(copy)
    return all(caught)
