#!/usr/bin/env python3
"""Summarizes the results of host.sh.

Usage: report.py RINGSTORE_EXECUTABLE DIRECTORY...

Each DIRECTORY holds the result directories of some hosts, at any depth, and each host must occur once.
"""

import bisect
import gzip
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

COLUMNS = (
    "time busy_ticks steal_ticks node_ticks node_pages daemon_ticks daemon_pages "
    "disk_reads read_sectors disk_writes page_cache_kib repaired_copies"
).split()
TICKS_PER_SECOND = 100
PAGES_PER_MIB = 256
INTERVAL_SECONDS = 10

Report = dict[str, Any]
Samples = dict[str, list[float]]


def find_files(directories: list[str], pattern: str) -> list[Path]:
    return sorted(path for directory in directories for path in Path(directory).rglob(pattern))


def read_samples(path: Path) -> Samples:
    rows = [line.split() for line in path.read_text().splitlines()]
    return {name: [float(row[index]) for row in rows if len(row) == len(COLUMNS)] for index, name in enumerate(COLUMNS)}


def interpolate_value(samples: Samples, column: str, time: float) -> float:
    times, values = samples["time"], samples[column]
    index = min(max(bisect.bisect(times, time), 1), len(times) - 1)
    share = (time - times[index - 1]) / (times[index] - times[index - 1])
    return values[index - 1] + min(max(share, 0), 1) * (values[index] - values[index - 1])


def sum_rates(hosts: list[Samples], column: str, start: float, end: float) -> float:
    """Returns the increase of column per second, summed over hosts."""
    return sum(interpolate_value(host, column, end) - interpolate_value(host, column, start) for host in hosts) / (end - start)


def merge_reports(executable: str, reports: list[Report]) -> Report:
    with tempfile.NamedTemporaryFile("w") as file:
        file.writelines(json.dumps(report) for report in reports)
        file.flush()
        # The exit code is not 0 after a wrong answer, which the merged report shows.
        return json.loads(subprocess.run([executable, "bench", "merge", "--json", file.name], stdout=subprocess.PIPE, check=False).stdout)


def format_percentiles(latency: Report) -> str:
    return "/".join(f"{latency[name]:.1f}" for name in ("p50_ms", "p99_ms", "p999_ms"))


def print_requests(merged: Report) -> None:
    total = merged["total"]
    print(f"  {total['ops_per_s']:,.0f} ops/s for {merged['duration_s']:.0f} s, p50/p99/p99.9 {format_percentiles(total)} ms")
    if probe := merged.get("no_op_probe"):
        print(f"  no-op probe {format_percentiles(probe)} ms; the p99 is {total['p99_ms'] / probe['p99_ms']:.2f}x that of the probe")
    print(
        f"  wrong answers {total['wrong_answers']}, live errors {total['live_errors']}, dead endpoint errors {total['dead_endpoint_errors']}, "
        f"unsent {merged['unsent']}, stale listings {merged['stale_listings']}"
    )
    for kind, failure in {**(merged["wrong_answers"] or {}), **(merged["live_errors"] or {})}.items():
        print(f"    {kind}: {failure['count']}, such as {failure['examples'][0][:300]}")
    for row in merged["operations"]:
        print(f"    {row['policy']:4} {row['operation']:8} {row['ops_per_s']:10,.0f}/s {format_percentiles(row)}")


def print_resources(merged: Report, hosts: list[Samples]) -> None:
    timeline = merged["timeline"][1:-1]
    if not timeline or not hosts:
        return
    start, end = timeline[0]["unix_time"], timeline[-1]["unix_time"] + 1
    rate = sum(second["successes"] for second in timeline) / (end - start)
    if rate == 0:
        return
    cores = {name: sum_rates(hosts, f"{name}_ticks", start, end) / TICKS_PER_SECOND for name in ("node", "daemon", "busy", "steal")}
    print("  CPU in us/op (cores per host):", ", ".join(f"{name} {n * 1e6 / rate:,.0f} ({n / len(hosts):.2f})" for name, n in cores.items()))
    get_share = sum(row["successes"] for row in merged["operations"] if row["operation"] == "get") / merged["total"]["successes"]
    reads, writes = sum_rates(hosts, "disk_reads", start, end), sum_rates(hosts, "disk_writes", start, end)
    per_get = f", {reads / (rate * get_share):.2f} per GET" if get_share else ""
    read_kib = sum_rates(hosts, "read_sectors", start, end) / 2 / rate
    print(f"  disk reads of all causes: {reads / rate:.2f} per op{per_get}, {read_kib:.1f} KiB per op; disk writes {writes / rate:.2f} per op")
    node_mib = max(interpolate_value(host, "node_pages", end) for host in hosts) / PAGES_PER_MIB
    cache_mib = statistics.median(interpolate_value(host, "page_cache_kib", end) for host in hosts) / 1024
    print(f"  {len(hosts)} sampled hosts: highest node memory {node_mib:,.0f} MiB, median page cache {cache_mib:,.0f} MiB")
    if end - start > 3 * INTERVAL_SECONDS:
        print_intervals(timeline, hosts)


def print_intervals(timeline: list[Report], hosts: list[Samples]) -> None:
    print(f"  second; ops/s; median and highest p99 of a second; live errors; node cores; disk reads/s; repaired copies/s (from {timeline[0]['unix_time']})")
    for offset in range(0, len(timeline), INTERVAL_SECONDS):
        seconds = timeline[offset : offset + INTERVAL_SECONDS]
        start, end = seconds[0]["unix_time"], seconds[-1]["unix_time"] + 1
        p99s = [second["p99_ms"] for second in seconds]
        print(
            f"  {offset:6} {sum(second['successes'] for second in seconds) / (end - start):9,.0f} {statistics.median(p99s):7.1f} {max(p99s):7.1f}"
            f" {sum(second['live_errors'] for second in seconds):6} {sum_rates(hosts, 'node_ticks', start, end) / TICKS_PER_SECOND / len(hosts):5.2f}"
            f" {sum_rates(hosts, 'disk_reads', start, end):10,.0f} {sum_rates(hosts, 'repaired_copies', start, end):10,.0f}"
        )


def print_seeding(results: list[Report]) -> None:
    totals = ", ".join(f"{sum(result[name] for result in results):,} {name}" for name in ("replicas", "fragments", "records", "listing_entries"))
    slowest = max(result["hash_seconds"] + result["write_seconds"] for result in results)
    print(f"seeded on {len(results)} hosts: {totals}; the slowest took {slowest:.0f} s")


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    executable, directories = os.path.abspath(sys.argv[1]), sys.argv[2:]
    results = [json.loads(path.read_text()) for path in find_files(directories, "seed.json")]
    if results := [result for result in results if "error" not in result]:
        print_seeding(results)
    hosts = [samples for samples in map(read_samples, find_files(directories, "samples.txt")) if len(samples["time"]) > 1]
    runs: dict[str, list[Report]] = defaultdict(list)
    for path in find_files(directories, "*.json.gz"):
        report = json.loads(gzip.decompress(path.read_bytes()) or '{"error": "the generator has printed no report"}')
        if "error" in report:
            print(f"FAILED {path}: {report['error'][:300]}")
        if "total" in report:
            runs[path.name.split(".")[0]].append(report)
    for name, reports in sorted(runs.items(), key=lambda run: run[1][0]["start_time"]):
        p99s = [report["total"]["p99_ms"] for report in reports]
        print(f"\n{name}: {len(reports)} generators, each with a p99 of {min(p99s):.1f} to {max(p99s):.1f} ms")
        merged = merge_reports(executable, reports)
        print_requests(merged)
        print_resources(merged, hosts)


if __name__ == "__main__":
    main()
