"""Turns the files of sample_host.py into rates, and prints where the hosts' time went."""

import bisect
import json
import lzma
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = 100
BUSY_FIELDS = ("cpu.user", "cpu.nice", "cpu.system", "cpu.irq", "cpu.softirq")
PROCESS_FIELDS = ("node.user", "node.system", "daemon.user", "daemon.system")

Rates = defaultdict[str, float]


class Host:
    """The samples of one host, which is named after its result directory."""

    def __init__(self, path: Path) -> None:
        self.name, self.directory = path.parent.name, path.parent
        with lzma.open(path, "rt") as file:
            self.samples: list[dict[str, Any]] = [json.loads(line) for line in file if line.endswith("\n")]
        self.has_node = any("node" in sample for sample in self.samples)

    def list_values(self, group: str, name: str) -> list[tuple[float, Any]]:
        return [(sample["time"], sample[group].get(name, 0)) for sample in self.samples if group in sample]

    def compute_rates(self, start: float, end: float) -> Rates:
        """Returns each counter's increase per second between the first and last samples from start to end."""
        rates: Rates = defaultdict(float)
        for group in ("host", "node", "daemon"):
            rows = [sample for sample in self.samples if group in sample]
            times = [row["time"] for row in rows]
            first, last = bisect.bisect_left(times, start), bisect.bisect(times, end) - 1
            if first < last:
                for name, value in rows[last][group].items():
                    rates[name] = (value - rows[first][group].get(name, 0)) / (times[last] - times[first])
        return rates


def sum_rates(host_rates: Iterable[Rates]) -> Rates:
    total: Rates = defaultdict(float)
    for rates in host_rates:
        for name, value in rates.items():
            total[name] += value
    return total


def sum_prefix(rates: Rates, prefix: str) -> float:
    return sum(value for name, value in rates.items() if name.startswith(prefix))


def count_cores(rates: Rates, *names: str) -> float:
    return sum(rates[name] for name in names) / TICKS_PER_SECOND


def divide(dividend: float, divisor: float) -> float:
    return dividend / divisor if divisor else float("nan")


def get_quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(int(share * len(values)), len(values) - 1)]


def format_spread(values: list[float], digit_count: int = 0) -> str:
    """Returns the median, the 90th percentile and the maximum."""
    return "; ".join(f"{get_quantile(values, share):,.{digit_count}f}" for share in (0.5, 0.9, 1))


def format_cores(total: Rates) -> str:
    cores = {name: count_cores(total, name) for name in PROCESS_FIELDS if total[name]}
    cores["other"] = count_cores(total, *BUSY_FIELDS) - sum(cores.values())
    cores.update({name: count_cores(total, f"cpu.{name}") for name in ("steal", "iowait", "idle")})
    return "% of cores: " + ", ".join(f"{name} {100 * divide(n, sum(cores.values())):.1f}" for name, n in cores.items())


def find_latency_bound_ms(total: Rates, prefix: str, share: float) -> float:
    buckets = sorted((float(name.removeprefix(prefix)), n) for name, n in total.items() if name.startswith(prefix))
    return next((1000 * bound for bound, count in buckets if count >= share * buckets[-1][1]), 0)


def print_costs(total: Rates, unit: str, unit_rate: float) -> None:
    """Prints the resources that one unit of work takes, if all of total serves unit_rate of them per second."""
    costs = {
        "node us": 1e6 * count_cores(total, "node.user", "node.system"),
        "daemon us": 1e6 * count_cores(total, "daemon.user", "daemon.system"),
        "host us": 1e6 * count_cores(total, *BUSY_FIELDS),
        "calls": sum_prefix(total, "call."),
        "hedges": sum_prefix(total, "hedge."),
        "removals": sum_prefix(total, "removal."),
        "segments": total["tcp.OutSegs"],
        "retransmissions": total["tcp.RetransSegs"],
        "disk reads": total["disk.reads"],
        "read KiB": total["disk.read_sectors"] / 2,
        "disk writes": total["disk.writes"],
        "written KiB": total["disk.write_sectors"] / 2,
    }
    print(f"  per {unit}:", ", ".join(f"{name} {divide(value, unit_rate):,.2f}" for name, value in costs.items()))
    calls = sorted(((rate, name[5:]) for name, rate in total.items() if name.startswith("call.")), reverse=True)
    print("  calls:", ", ".join(f"{name} {divide(rate, unit_rate):.2f}" for rate, name in calls[:12]))


def print_waits(host_rates: list[Rates]) -> None:
    total = sum_rates(host_rates)
    run_queue_share = divide(total["node.run_queue_ms"] / 1000, count_cores(total, "node.user", "node.system"))
    print(
        f"  waits: run queue {run_queue_share:.2f} s per CPU second of a node,"
        f" disk read {divide(total['disk.read_ms'], total['disk.reads']):.2f} ms,"
        f" log write {1000 * divide(total['log.sum'], total['log.count']):.2f} ms,"
        f" disk busy {total['disk.busy_ms'] / 10 / len(host_rates):.0f}%"
    )
    stolen_cores = format_spread([count_cores(rates, "cpu.steal") for rates in host_rates], 2)
    node_cores = format_spread([count_cores(rates, "node.user", "node.system") for rates in host_rates], 2)
    print(f"  median; 90%; worst host: stolen cores {stolen_cores}, node cores {node_cores}")


def print_host_groups(host_rates: list[Rates]) -> None:
    """Compares the work and the gateways' latency of the hosts that lost the least and the most CPU time."""
    ranked = sorted(host_rates, key=lambda rates: rates["cpu.steal"])
    groups = {"best half": ranked[: max(len(ranked) // 2, 1)], "worst tenth": ranked[-max(len(ranked) // 10, 1) :]}
    for label, group in groups.items():
        total = sum_rates(group)
        bounds = ", ".join(
            f"{name} p{100 * share:.0f} <= {find_latency_bound_ms(total, f'{name}_le.', share):.0f} ms"
            for name in ("get", "put")
            for share in (0.5, 0.99)
        )
        print(
            f"  {label} of the hosts: stolen cores {count_cores(total, 'cpu.steal') / len(group):.2f},"
            f" calls/s {sum_prefix(total, 'call.') / len(group):,.0f}, {bounds}"
        )
