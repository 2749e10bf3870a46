#!/usr/bin/env bash
# variants.sh BINARY "VARIANT..." BENCH_FLAG... compares the variants of cpuload.Variant in one cluster.
binary=$1 directory=$(mktemp -d); export CPU_VARIANTS=$2; shift 2; ulimit -n "$(ulimit -Hn)"
$binary dev --data-dir $directory/c --nodes 14 $DEV_FLAGS >$directory/log 2>&1 & dev=$!
trap 'kill $dev; wait; rm -rf $directory' EXIT
until [ -f $directory/c/cluster.json ]; do sleep .2; done
flags="--cluster $directory/c/cluster.json --keys ${KEYS:-15000} --cold-share 0.3 --size 4KiB-64KiB --state $directory/state --json"
read_metrics() { jq -r '.processes[]|select(.role=="node")|"http://\(.metrics_address)/metrics"' $directory/c/cluster.json | xargs curl -s | grep '^variant\|^ringstore_hedged\|^ringstore_storage_committed'; }
$binary bench $flags "$@" --warmup 4s --duration $((${DURATION:-24} + 2))s >$directory/report 2>/dev/null --start-at $(($(date +%s) + ${PRELOAD:-6})) & bench=$!
sleep $((${PRELOAD:-6} + 4)); read_metrics >$directory/0; pids=$(jq -r '[.processes[]|select(.role=="node").pid]|join(",")' $directory/c/cluster.json)
if [ -n "$PROFILE" ]; then perf record -q -F 999 -g -p $pids -o $PROFILE.perf -- sleep 6; perf stat -x " " -e cs,migrations,faults -p $pids -- sleep 2 2>&1 | cut -d" " -f1,3 | xargs; else sleep ${DURATION:-24}; fi; read_metrics >$directory/1; wait $bench
python3 - $directory <<'PYTHON'
import collections, os, re, sys
c = collections.defaultdict(collections.Counter)
for name, sign in ("0", -1), ("1", 1):
    for kind, variant, value in re.findall(r'kind="(.*?)",name="(.*?)"} (\S+)', open(f"{sys.argv[1]}/{name}").read()):
        c[variant][kind] += sign * float(value)
def sum_increase(pattern: str) -> float:
    return sum(sign * float(x) for name, sign in (("0", -1), ("1", 1)) for x in re.findall(pattern + r".*} (\S+)", open(f"{sys.argv[1]}/{name}").read()))
for pattern in "hedged.*probe", "hedged.*accept", "hedged.*put", "committed":
    print(pattern, round(sum_increase(pattern) / sum(v["ops"] for v in c.values()), 3), end=" ")
print("\nvariant ops/s us/op requests/op blocked/s other/s p50 p99 p99.9")
for variant in os.environ["CPU_VARIANTS"].split():
    v = c[variant]
    def get_percentile(share: float) -> float:
        total = 0
        for index in range(400):
            total += v[str(index)]
            if total >= share * v["ops"]:
                break
        return (index + 1) / 2
    print(variant, round(14 * v["ops"] / v["seconds"]), round(1e6 * v["cpu"] / v["ops"]), *(f"{x:.2f}" for x in (v["requests"] / v["ops"], v["blocked"] / v["seconds"], v["other"] / v["seconds"])), *map(get_percentile, (.5, .99, .999)))
PYTHON
