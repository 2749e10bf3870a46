#!/bin/bash
# Compares timings of the poller in one cluster. Successive runs alternate between the open and the closed loop.
run_index=$(cat ../run_index 2>/dev/null || echo 0); echo $((run_index + 1)) >../run_index
directory=$(mktemp -d); export TIMING_FILE=$directory/timing
if ((run_index % 2 == 0)); then
	flags="--max-threads 4 --partitions 128 --set checkpoint-interval=3750ms" load="-c 512 --rate 6720" duration=3s
	variants="500,1000,1000,0 1000,2000,3000,0 2000,2000,3000,0 700,2000,3000,20 1000,2000,3000,20 1500,3000,3000,20 1000,3000,3000,100 500,1000,1000,0"
else
	flags="" load="-c 256" duration=1500ms
	variants="default 200,1000,3000,20 500,2000,3000,20 200,3000,6000,0 default"
fi
./ringstore dev --data-dir "$directory/c" $flags >/dev/null 2>&1 & dev_pid=$!
trap 'kill $dev_pid; wait; rm -rf $directory' EXIT
until [ -f "$directory/c/cluster.json" ]; do kill -0 $dev_pid || exit 1; sleep .1; done
bench="./ringstore bench --cluster $directory/c/cluster.json --json --keys 15000 --cold-share 0.3 --size 4KiB-64KiB --state $directory/state $load"
$bench -d $((run_index % 2 ? 5 : 10))s >/dev/null 2>&1
for variant in ${VARIANTS_OVERRIDE:-$variants}; do
	echo "$variant" >"$TIMING_FILE"
	result=$($bench --warmup 1s -d $duration 2>/dev/null | jq -r '"\(.total.ops_per_s|round)/s \(.server_cpu.us_per_op|round) p50 \([.operations[].p50_ms*10|round/10]|"\(min)-\(max)") p99 \([.operations[].p99_ms|round]|"\(min)-\(max)")"')
	echo "$variant $result"
done
