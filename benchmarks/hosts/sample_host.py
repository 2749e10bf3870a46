#!/usr/bin/env python3
"""Prints one JSON line of a host's cumulative counters every 4 s, until it is terminated.

Usage: sample_host.py WORK_DIRECTORY METRICS_HOST BASE_PORT [STATUS_COMMAND]...

WORK_DIRECTORY and BASE_PORT are those of host.sh. A line has the groups "host", "node" and "daemon". The last two are
absent unless that process has answered. The group "status" holds the scalars of the JSON that STATUS_COMMAND prints.
"""

import contextlib
import json
import re
import subprocess
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

INTERVAL_SECONDS = 4
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
DISK_FIELDS = {"reads": 3, "read_sectors": 5, "read_ms": 6, "writes": 7, "write_sectors": 9, "busy_ms": 12}
NODE_METRICS = {
    "call": r'ringstore_rpc_requests_total\{method="(.*?)"\}',
    "hedge": r'ringstore_hedged_requests_total\{method="(.*?)"\}',
    "removal": r'ringstore_fence_actions_total\{action="(.*?)".*',
    "get_le": r'ringstore_s3_request_duration_seconds_bucket\{operation="GetObject",le="(.*?)"\}',
    "put_le": r'ringstore_s3_request_duration_seconds_bucket\{operation="PutObject",le="(.*?)"\}',
    "log": r"ringstore_storage_log_write_duration_seconds_(sum|count)\S*",
}
DAEMON_METRICS = {"daemon": r"ringstore_daemon_(inspected_objects|repaired_copies)_total\S*"}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Counters = dict[str, float]


def fetch_metrics(address: str, patterns: dict[str, str]) -> Counters:
    counters: Counters = defaultdict(float)
    text = OPENER.open(f"http://{address}/metrics", timeout=1.5).read().decode()
    for prefix, pattern in patterns.items():
        for name, value in re.findall(f"^{pattern} (\\S+)$", text, re.MULTILINE):
            counters[f"{prefix}.{name}"] += float(value)
    return counters


def read_process(name: str, pid_file: Path) -> Counters:
    directory = Path("/proc", pid_file.read_text().strip())
    fields = (directory / "stat").read_text().split()
    run_queue_ns = sum(int(path.read_text().split()[1]) for path in directory.glob("task/*/schedstat"))
    return {
        f"{name}.user": int(fields[13]),
        f"{name}.system": int(fields[14]),
        f"{name}.rss_mib": int(fields[23]) // 256,
        f"{name}.run_queue_ms": run_queue_ns // 10**6,
    }


def read_host(work_directory: Path) -> Counters:
    counters: Counters = defaultdict(int)
    for name, ticks in zip(CPU_FIELDS, Path("/proc/stat").read_text().split()[1:], strict=False):
        counters[f"cpu.{name}"] = int(ticks)
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    for name in ("OutSegs", "RetransSegs"):
        counters[f"tcp.{name}"] = int(values[names.index(name)])
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if re.fullmatch(r"[sv]d[a-z]+|nvme\d+n\d+", fields[2]):
            for name, index in DISK_FIELDS.items():
                counters[f"disk.{name}"] += int(fields[index])
    for name in ("node", "daemon"):
        with contextlib.suppress(OSError):
            counters.update(read_process(name, work_directory / f"{name}.pid"))
    return counters


def fetch_status(command: list[str]) -> dict[str, object]:
    status = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    return {name: value for name, value in status.items() if not isinstance(value, list | dict)}


def main() -> None:
    work_directory, host, base_port, status_command = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]), sys.argv[4:]
    while True:
        sample: dict[str, object] = {"time": round(time.time(), 2), "host": read_host(work_directory)}
        for name, port, patterns in (("node", base_port + 2, NODE_METRICS), ("daemon", base_port + 3, DAEMON_METRICS)):
            if (work_directory / f"{name}.pid").exists():
                with contextlib.suppress(OSError):
                    sample[name] = fetch_metrics(f"{host}:{port}", patterns)
        if status_command:
            with contextlib.suppress(json.JSONDecodeError):
                sample["status"] = fetch_status(status_command)
        print(json.dumps(sample), flush=True)
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
