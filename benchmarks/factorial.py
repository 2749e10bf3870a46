"""Draws a random combination of switches for each second of one long load, and prints the samples."""
import json, os, random, resource, shutil, signal, subprocess, sys, time

BINARY, ROOT = os.environ.get("RINGSTORE", "/tmp/rs"), "/tmp/steady/factorial"
COMMON = dict(Flush=[0, 0, 500, 1000, 2000], Commit=[0, 4000], Align=[0, 1], Cache=[0, 1], Pad=[1, 0], Raw=[0, 1], Block=[0, 1], Slack=[0, 1, 2], Pin=[0, 1])
FACTORS = {"archive": dict(COMMON, Threads=[2, 3, 4]), "hot": dict(COMMON, Threads=[6, 8])}
SCALE = float(os.environ.get("SCALE", 1))


def draw_design(name, count):
    generator, columns = random.Random(1), {}
    for factor, levels in FACTORS[name].items():
        columns[factor] = [level for _ in range(count) for level in generator.sample(levels * 2, 2 * len(levels))]
    return [{factor: column[index] for factor, column in columns.items()} for index in range(count)]


def apply_switches(nodes, switches):
    with open("/tmp/steady/switches.json", "w") as file:
        json.dump(switches, file)
    cpus = sorted(os.sched_getaffinity(0))
    for index, pid in enumerate(nodes):
        os.kill(pid, signal.SIGUSR1)
        first, width = index * len(cpus) // len(nodes), 4 if len(nodes) > 5 else 8
        allowed = [cpus[(first + offset) % len(cpus)] for offset in range(width)] if switches["Pin"] else cpus
        for position, thread in enumerate(sorted(map(int, os.listdir(f"/proc/{pid}/task")))):
            os.sched_setaffinity(thread, allowed)
            with open(f"/proc/{thread}/timerslack_ns", "w") as file:
                file.write(str([50000, 250000, 1000000 if position == 1 else 50000][switches["Slack"]]))


def read_cpu(pids):
    return sum(time.clock_gettime((~pid << 3) | 2) for pid in pids)


def start_load(flags):
    return subprocess.Popen(f"{BINARY} bench --cluster {ROOT}/cluster.json --json {flags}".split(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def print_report(label, load):
    report = json.loads(load.communicate()[0])
    tails = " ".join(f"{o['operation'][:3]}{o['policy'][0]}={o['p99_ms']:.0f}" for o in report["operations"] if o["operation"] in ("get", "put", "list"))
    print(label, round(report["total"]["ops_per_s"]), round(report["server_cpu"]["us_per_op"]), "err", report["total"]["live_errors"], load.returncode, tails, flush=True)
    return report


def run_case(name, count):
    shutil.rmtree(ROOT, ignore_errors=True)
    os.makedirs("/tmp/steady", exist_ok=True)
    dev = subprocess.Popen(f"{BINARY} dev --data-dir {ROOT} --base-port 12000 --nodes {14 if name == 'archive' else 5} --set trash-retention=10s".split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while not os.path.exists(ROOT + "/cluster.json"):
            time.sleep(0.1)
        cluster = json.load(open(ROOT + "/cluster.json"))
        pids, nodes = [p["pid"] for p in cluster["processes"]], [p["pid"] for p in cluster["processes"] if p["role"] == "node"]
        flags = f"--state {ROOT}/state --keys {int(100000 * SCALE)} " + ("-c 384 --cold-share .3 --size 4KiB-64KiB" if name == "archive" else "-c 1280 -w mix")
        start_load(flags + " --warmup 0 --duration 1s").communicate()
        start, times = int(time.time() + 1.5), []
        load = start_load(f"{flags} --warmup 0 --start-at {start} --duration {count}s")
        for index, switches in enumerate(draw_design(name, count) + [None]):
            time.sleep(max(start + index - time.time(), 0))
            times.append(read_cpu(pids))
            if switches:
                apply_switches(nodes, switches)
        timeline = print_report(name, load)["timeline"]
        with open(f"/tmp/steady/{name}.samples", "w") as file:
            print(" ".join(f"{s['successes'] / 100:.0f},{(times[i + 1] - times[i]) * 1e6 / max(s['successes'], 1):.0f},{s['p99_ms']:.0f}" for i, s in enumerate(timeline[:count])), file=file)
        new = dict(Flush=-1, Commit=-1, Slack=1, Pin=0, Threads=4 if name == "archive" else 6)
        old = dict(Flush=0, Commit=0, Slack=0, Pin=0, Pad=1, Threads=2 if name == "archive" else 6)
        for label, switches in [("old", old), ("new", new)] * (2 if name == "archive" else 1):
            apply_switches(nodes, switches)
            print_report(label, start_load(flags + " --warmup 1s --duration 3s"))
        if name == "archive":
            os.system(f"du -sm {ROOT}/data")
            print_report("cold 384", start_load(f"-c 384 --cold-share 1 -w mix --keys {int(20000 * SCALE)} --warmup 1s --duration 3s"))
            for p in cluster["processes"]:
                if p["name"] in ("node-3", "daemon-3"):
                    os.kill(p["pid"], signal.SIGKILL)
            os.system(f"{BINARY} --config {cluster['admin_config']} node remove node-3 >/dev/null")
            for _ in range(2):
                print_report("dead 256", start_load(flags + " -c 256 --warmup 0 --duration 5s"))
            os.system(f"{BINARY} --config {cluster['admin_config']} --json status | jq .moving_partitions")
    finally:
        dev.terminate()
        dev.wait()
        shutil.rmtree(ROOT)


if __name__ == "__main__":
    run_case(sys.argv[1], int(sys.argv[2]))
