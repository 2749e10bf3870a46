"""Prints when the hosts finished each phase: seeding, the start, the first survey, and the repair after a removal."""

import json
import statistics
from pathlib import Path

from samples import Host, count_cores, format_cores, format_spread, get_quantile, print_costs, sum_rates

# Background work never ceases entirely, so a host has finished once it has done this share of its work.
FINISHED_SHARE = 0.99
# The sample that shows the end of a phase can follow the status that shows it by one interval.
SAMPLE_DELAY_SECONDS = 5


def list_event_times(paths: list[Path], prefix: str) -> list[float]:
    events = (line.split(" ", 1) for path in paths for line in path.read_text().splitlines())
    return sorted(float(time) for time, text in events if text.startswith(prefix))


def print_seeding(paths: list[Path]) -> None:
    results = [result for path in paths if "error" not in (result := json.loads(path.read_text()))]
    names = ("replicas", "fragments", "records", "listing_entries")
    print(f"seeded {len(results)} hosts:", ", ".join(f"{sum(row[name] for row in results):,} {name}" for name in names))


def find_recovery_time(hosts: list[Host], start: float) -> float | None:
    """Returns the first time after start at which the health changed to ok."""
    values = [value for host in hosts for value in host.list_values("status", "health") if value[0] >= start]
    impaired_at = next((time for time, health in values if health != "ok"), start)
    return next((time for time, health in values if time > impaired_at and health == "ok"), None)


def find_finish(host: Host, counter: str, start: float, end: float) -> tuple[float, float]:
    """Returns when host had finished the increase of counter from start to end, and that increase."""
    values = host.list_values("daemon", counter)
    initial = next((value for time, value in reversed(values) if time <= start), 0)
    increases = [(time, value - initial) for time, value in values if start < time <= end + SAMPLE_DELAY_SECONDS] or [
        (start, 0)
    ]
    work = increases[-1][1]
    return next(time for time, increase in increases if increase >= min(FINISHED_SHARE * work, work)), work


def print_daemon_phase(name: str, hosts: list[Host], counter: str, start: float) -> None:
    nodes, recovered_at = [host for host in hosts if host.has_node], find_recovery_time(hosts, start)
    end = recovered_at or max(sample["time"] for host in hosts for sample in host.samples)
    finishes = sorted(((*find_finish(host, counter, start, end), host) for host in nodes), key=lambda row: row[0])
    times = [row[0] for row in finishes]
    tail_start = get_quantile(times, 0.9)
    print(
        f"\n{name}: half; 90%; last host after {format_spread([time - start for time in times])} s,"
        f" {'ok' if recovered_at else 'NOT ok'} after {end - start:.0f} s,"
        f" {sum(row[1] for row in finishes):,.0f} {counter}"
    )
    total = sum_rates(host.compute_rates(start, tail_start) for host in nodes)
    print("  until 90%,", format_cores(total))
    print_costs(total, "object or copy, with any load", total[counter])
    print("  afterwards,", format_cores(sum_rates(host.compute_rates(tail_start, end) for host in nodes)))
    for label, rows in (("first half", finishes[: len(nodes) // 2 + 1]), ("last tenth", finishes[-len(nodes) // 10 :])):
        stolen_cores = statistics.mean(count_cores(row[2].compute_rates(start, end), "cpu.steal") for row in rows)
        print(f"  {label}: work {statistics.mean(row[1] for row in rows):,.0f}, stolen cores {stolen_cores:.2f}")


def print_phases(hosts: list[Host], event_paths: list[Path]) -> None:
    for name in ("seed", "start"):
        starts, ends = (list_event_times(event_paths, f"{edge} {name}") for edge in ("begin", "end"))
        if ends:
            print(f"{name}: half; 90%; last host after {format_spread([end - starts[0] for end in ends])} s")
    if not any(host.has_node for host in hosts):
        return
    for start in list_event_times(event_paths, "begin start")[:1]:
        print_daemon_phase("first survey", hosts, "daemon.inspected_objects", start)
    for start in list_event_times(event_paths, "begin admin node remove"):
        print_daemon_phase("repair, from node remove", hosts, "daemon.repaired_copies", start)
