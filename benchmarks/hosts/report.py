#!/usr/bin/env python3
"""Shows where the time of each phase and load went, from the results of host.sh.

Usage: report.py RINGSTORE_EXECUTABLE DIRECTORY...

Each DIRECTORY holds the result directories of some hosts, at any depth, and each host must occur once.
"""

import gzip
import json
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

from phases import print_phases, print_seeding
from samples import Host, divide, format_cores, format_spread, print_costs, print_host_groups, print_waits, sum_rates

INTERVAL_SECONDS = 20

Report = dict[str, Any]


def find_files(directories: list[str], pattern: str) -> list[Path]:
    return sorted(path for directory in directories for path in Path(directory).rglob(pattern))


def merge_reports(executable: Path, reports: list[Report]) -> Report:
    with tempfile.NamedTemporaryFile("w") as file:
        file.writelines(json.dumps(report) for report in reports)
        file.flush()
        # The exit code is not 0 after a wrong answer, which the merged report shows.
        result = subprocess.run(
            [executable, "bench", "merge", "--json", file.name], stdout=subprocess.PIPE, check=False
        )
    return dict(json.loads(result.stdout))


def format_percentiles(latency: Report) -> str:
    return "/".join(f"{latency[name]:.1f}" for name in ("p50_ms", "p99_ms", "p999_ms"))


def print_requests(merged: Report) -> None:
    total = merged["total"]
    print(f"  {total['successes']:,} ops, {total['ops_per_s']:,.0f}/s, p50/p99/p99.9 {format_percentiles(total)} ms")
    if probe := merged.get("no_op_probe"):
        print(f"  no-op probe {format_percentiles(probe)} ms; the p99 is {total['p99_ms'] / probe['p99_ms']:.2f}x its")
    print(
        f"  wrong answers {total['wrong_answers']}, live errors {total['live_errors']},"
        f" dead endpoint errors {total['dead_endpoint_errors']}, unsent {merged['unsent']},"
        f" stale listings {merged['stale_listings']}"
    )
    for kind, failure in {**(merged["wrong_answers"] or {}), **(merged["live_errors"] or {})}.items():
        print(f"    {kind}: {failure['count']}, such as {failure['examples'][0][:300]}")
    print(
        " ", ", ".join(f"{row['policy']} {row['operation']} {format_percentiles(row)}" for row in merged["operations"])
    )


def select_steady_seconds(merged: Report) -> list[Report]:
    """One late reply prolongs the timeline, so seconds below half of the median rate are cut from both ends."""
    timeline: list[Report] = merged["timeline"] or [{"successes": 0}]
    median_rate = statistics.median(second["successes"] for second in timeline)
    indexes = [index for index, second in enumerate(timeline) if second["successes"] >= median_rate / 2]
    return timeline[indexes[0] + 1 : indexes[-1]]


def get_bounds(seconds: list[Report]) -> tuple[float, float]:
    return seconds[0]["unix_time"], seconds[-1]["unix_time"] + 1


def print_resources(merged: Report, seconds: list[Report], nodes: list[Host]) -> None:
    host_rates = [rates for host in nodes if (rates := host.compute_rates(*get_bounds(seconds)))]
    if not host_rates:
        return
    total, rate = sum_rates(host_rates), statistics.mean(second["successes"] for second in seconds)
    get_count = sum(row["successes"] for row in merged["operations"] if row["operation"] == "get")
    get_rate = rate * divide(get_count, merged["total"]["successes"])
    print(
        f"  steady for {len(seconds)} s at {rate:,.0f} ops/s on {len(host_rates)} sampled nodes,"
        f" {divide(total['disk.reads'], get_rate):.2f} disk reads of all causes per GET"
    )
    print(" ", format_cores(total))
    print_costs(total, "operation", rate)
    print_waits(host_rates)
    print_host_groups(host_rates)


def print_intervals(seconds: list[Report], nodes: list[Host]) -> None:
    print(
        f"  second from {seconds[0]['unix_time']}; ops/s; median and highest p99 of a second; errors; repaired copies/s"
    )
    for offset in range(0, len(seconds), INTERVAL_SECONDS):
        interval = seconds[offset : offset + INTERVAL_SECONDS]
        p99s = [second["p99_ms"] for second in interval]
        repair_rate = sum(host.compute_rates(*get_bounds(interval))["daemon.repaired_copies"] for host in nodes)
        print(
            f"  {offset:6} {statistics.mean(second['successes'] for second in interval):9,.0f}"
            f" {statistics.median(p99s):7.1f} {max(p99s):7.1f}"
            f" {sum(second['live_errors'] for second in interval):6} {repair_rate:10,.0f}"
        )


def print_worst_generators(reports: dict[Path, Report], seconds: list[Report], hosts: list[Host]) -> None:
    for path, report in sorted(reports.items(), key=lambda item: -item[1]["total"]["p99_ms"])[:4]:
        total = sum_rates(host.compute_rates(*get_bounds(seconds)) for host in hosts if host.directory == path.parent)
        print(
            f"  generator {path.parent.name}/{path.name}: p99 {report['total']['p99_ms']:.0f} ms,"
            f" start delay p99 {(report.get('start_delay') or {}).get('p99_ms', 0):.0f} ms,"
            f" unsent {report['unsent']}, {format_cores(total)}"
        )


def print_load(executable: Path, name: str, reports: dict[Path, Report], hosts: list[Host]) -> None:
    p99s = format_spread([report["total"]["p99_ms"] for report in reports.values()], 1)
    print(f"\n{name}: {len(reports)} generators, whose median; 90%; worst p99 is {p99s} ms")
    merged = merge_reports(executable, list(reports.values()))
    print_requests(merged)
    if seconds := select_steady_seconds(merged):
        nodes = [host for host in hosts if host.has_node]
        print_resources(merged, seconds, nodes)
        print_worst_generators(reports, seconds, hosts)
        if len(seconds) > 2 * INTERVAL_SECONDS:
            print_intervals(seconds, nodes)


def read_loads(paths: list[Path]) -> dict[str, dict[Path, Report]]:
    loads: dict[str, dict[Path, Report]] = defaultdict(dict)
    for path in paths:
        report = json.loads(gzip.decompress(path.read_bytes()) or '{"error": "the generator has printed no report"}')
        if "error" in report:
            print(f"FAILED {path}: {report['error'][:300]}")
        if "total" in report:
            loads[path.name.split(".")[0]][path] = report
    return loads


def main() -> None:
    if not sys.argv[2:]:
        sys.exit(__doc__)
    executable, directories = Path(sys.argv[1]).absolute(), sys.argv[2:]
    hosts = [Host(path) for path in find_files(directories, "samples.jsonl.xz")]
    print_seeding(find_files(directories, "seed.json"))
    peak_mib = max((value for host in hosts for _, value in host.list_values("host", "node.rss_mib")), default=0)
    print(f"sampled {len(hosts)} hosts: the largest node had {peak_mib:,} MiB")
    print_phases(hosts, find_files(directories, "events.txt"))
    loads = read_loads(find_files(directories, "*.json.gz"))
    for name in sorted(loads, key=lambda name: min(report["start_time"] for report in loads[name].values())):
        print_load(executable, name, loads[name], hosts)


if __name__ == "__main__":
    main()
