#!/bin/bash
# Compares timings of the poller in one cluster. Successive runs alternate between the open and the closed loop.
run_index=$(cat ../run_index 2>/dev/null || echo 0); echo $((run_index + 1)) >../run_index
directory=$(mktemp -d); export TIMING_FILE=$directory/timing
if ((run_index % 2 == 0)); then
	flags="--max-threads 4 --partitions 128 --set checkpoint-interval=3750ms" load="-c 512 --rate 6720" duration=3s
	variants="500,1000,1000,0 1000,1000,1000,0 1000,2000,2000,0 500,1000,4000,1100 1000,1400,4000,1500 1000,3000,4000,1500 1500,3000,4000,2000 2000,3000,4000,2500 500,1000,1000,0"
else
	flags="" load="-c 176" duration=1500ms
	variants="default 200,3000,1000,0 200,3000,4000,1500 200,6000,4000,3000 1000,3000,4000,1500 1000,6000,4000,3000 default"
fi
./ringstore dev --data-dir "$directory/c" $flags >/dev/null 2>&1 & dev_pid=$!
trap 'kill $dev_pid; wait; rm -rf $directory' EXIT
until [ -f "$directory/c/cluster.json" ]; do kill -0 $dev_pid || exit 1; sleep .1; done
bench="./ringstore bench --cluster $directory/c/cluster.json --json --keys 15000 --cold-share 0.3 --size 4KiB-64KiB --state $directory/state $load"
read -r pid address < <(jq -r '.processes[]|select(.name=="node-5")|"\(.pid) \(.metrics_address)"' "$directory/c/cluster.json")
read_counters() {
	echo "$EPOCHREALTIME $(awk '{c+=$3}END{print c}' /proc/"$pid"/task/*/schedstat)" \
		"$(curl -s "$address/metrics" | awk '/state="suspended"/{s=$2}/log_write_duration_seconds_count/{w=$2}END{print s,w}')"
}
$bench -d $((run_index % 2 ? 5 : 10))s >/dev/null 2>&1
for variant in ${VARIANTS_OVERRIDE:-$variants}; do
	echo "$variant" >"$TIMING_FILE"; before=$(read_counters)
	result=$($bench --warmup 1s -d $duration 2>/dev/null | jq -r '"\(.total.ops_per_s|round)/s cpu \(.server_cpu.us_per_op|round) p50 \([.operations[].p50_ms*10|round/10]|"\(min)-\(max)") p99 \([.operations[].p99_ms|round]|"\(min)-\(max)")"')
	echo "$variant $result $(echo "$before $(read_counters)" | awk '{t=$5-$1; printf "cs/s %d susp %.2f sync/s %d", ($6-$2)/t, ($7-$3)/t, ($8-$4)/t}')"
done
echo default >"$TIMING_FILE"; $bench -d 4s >/dev/null 2>&1 & sleep 1.5
perf record -q -F 999 -e cpu-clock -p "$(jq -r '[.processes[]|select(.role=="node").pid]|join(",")' "$directory/c/cluster.json")" -o "$directory/perf" -- sleep 2 >/dev/null 2>&1
perf report -i "$directory/perf" --sort sym --stdio -q 2>/dev/null | head -22 | awk '{sub(/.*\//,"",$3); printf "%.1f %s; ", $1, substr($3,1,30)}'
