# shellcheck shell=bash
# The cases in which a burst or a rebuild competes with a steady load.
# shellcheck disable=SC2154

: "${MASTER_COUNT:=96}" "${BURST_COUNT:=280}"

# count_hedges prints the hedged requests of all nodes since their start, by method.
count_hedges() {
	seq -f 'http://127.0.0.1:%.0f/metrics' $((BASE_PORT + 12)) 3 $((BASE_PORT + 11 + 3 * NODE_COUNT)) | { xargs curl --silent || true; } |
		awk -F '[" ]+' '/^ringstore_hedged_requests_total/ { sums[$2] += $4 } END { for (m in sums) printf "%s=%d ", m, sums[m]; print "" }'
}

# remove_dead_node INDEX
remove_dead_node() {
	stop_processes "daemon-$1" KILL
	stop_processes "node-$1" KILL
	"$ringstore" node remove "node-$1" >/dev/null
}

case_burst() {
	local flags=(--keys "$MASTER_COUNT" --size 32MiB --cold-share 1 --workload range) load_pid
	create_cluster
	run_bench "${flags[@]}" --state "$case_directory/ranges.state" --operations 1 --connections 4 >/dev/null
	cp "$case_directory/ranges.state" "$case_directory/burst.state"
	restart_uncached
	run_bench "${flags[@]}" --state "$case_directory/ranges.state" --no-preload --rate $((40 * disk_count)) \
		--connections $((20 * disk_count)) --duration "${DURATION}s" --timeline >"$case_directory/ranges.json" &
	load_pid=$!
	sleep 5
	run_bench "${flags[@]}" --state "$case_directory/burst.state" --no-preload --operations "$BURST_COUNT" --connections "$BURST_COUNT" \
		--seed 2 >/dev/null
	wait "$load_pid" || fail "ringstore bench has failed: $(jq -r .error "$case_directory/ranges.json")"
	jq -c --arg hedges "$(count_hedges)" '{errors: .total.live_errors, p99_ms_by_second: [.timeline[].p99_ms | round], $hedges}' \
		"$case_directory/ranges.json"
}

case_quiet-tenant() {
	local load_pid quiet=(--tenants-file "$case_directory/quiet.json" --bucket quiet --state "$case_directory/quiet.state" --keys 5000
		--cold-share "$COLD_SHARE" --size "$OBJECT_SIZE" --workload get)
	preload_small_objects
	"$ringstore" tenant create quiet --json >"$case_directory/quiet.json"
	run_bench "${quiet[@]}" --operations 1 --connections 64 >/dev/null
	restart_uncached
	quiet+=(--rate $((10 * disk_count)) --connections $((20 * disk_count)))
	measure_bench alone "${quiet[@]}" --duration 5s
	measure_bench busy "${small_key_flags[@]}" --workload get --connections $((${BUSY_CONNECTIONS:-100} * disk_count)) \
		--duration "$((DURATION + 3))s" &
	load_pid=$!
	measure_bench quiet "${quiet[@]}" --warmup 3s --duration "${DURATION}s" --seed 2
	wait "$load_pid"
}

# start_mix sets load_pid.
start_mix() {
	run_bench "${small_key_flags[@]}" --no-preload --workload mix --rate $((40 * disk_count)) --connections $((20 * disk_count)) \
		--warmup 2s --duration "${DURATION}s" >"$case_directory/load.json" &
	load_pid=$!
	sleep 3
}

# finish_mix JSON prints its argument with the results of the load.
finish_mix() {
	wait "$load_pid" || fail "ringstore bench has failed: $(jq -r .error "$case_directory/load.json")"
	jq -c --argjson first "$1" --argjson progress "$("$ringstore" ring progress --json)" '$first + {
		errors: .total.live_errors, p99_ms: .total.p99_ms, no_op_p99_ms: .no_op_probe.p99_ms,
		p99_ms_by_second: [.timeline[].p99_ms | round], remaining_partitions: $progress.remaining_partitions
	}' "$case_directory/load.json"
}

case_rebuild() {
	preload_small_objects
	run_bench --keys "$MASTER_COUNT" --operations $((MASTER_COUNT / 2)) --size 32MiB --cold-share 0.8 --workload put \
		--distribution sequential --connections 4 >/dev/null
	restart_uncached
	start_mix
	remove_dead_node $((NODE_COUNT - 1))
	finish_mix '{}'
}

# count_rebuilt_bytes EARLIER_COUNTERS prints the bytes that the disks have written since then, beyond those of the median disk.
count_rebuilt_bytes() {
	read_counters | jq --argjson before "$1" '
		[., $before] | transpose | map(.[0].written_bytes - .[1].written_bytes) | sort | .[length / 2 | floor] as $median
		| map(. - $median | select(. > $median)) | add // 0'
}

# has_rebuilt EARLIER_COUNTERS BYTE_COUNT
has_rebuilt() { (($(count_rebuilt_bytes "$1") >= $2)); }

# The versions of one key fill one cold partition. The load is hot, and no replicator runs, so nothing else is rebuilt.
case_rebuild-partition() {
	local index before start start_bytes start_counters size=$((MASTER_COUNT * 4 << 20))
	COLD_SHARE=0 preload_small_objects
	run_bench --keys 1 --operations "$MASTER_COUNT" --size 32MiB --cold-share 1 --cold-bucket masters --versioning \
		--workload put --distribution sequential --connections 1 >/dev/null
	restart_uncached
	stop_processes 'daemon-*'
	for index in $node_indexes; do RINGSTORE_ROLES=reconstructor start_daemon "$index"; done
	start_mix
	before=$(read_counters)
	remove_dead_node $(($(jq 'map(.written_bytes) | index(max)' <<<"$before") / DISKS_PER_NODE))
	wait_until 60 has_rebuilt "$before" $((size / 10))
	start=$(get_time) start_bytes=$(count_rebuilt_bytes "$before") start_counters=$(read_counters)
	while ! has_rebuilt "$before" $((size * 9 / 10)) && ! has_exited "$load_pid"; do sleep 0.1; done
	size=$(($(count_rebuilt_bytes "$before") - start_bytes))
	finish_mix "$(jq -cn --argjson costs "$(compute_disk_costs "$start_counters" $((size >> 20)))" \
		"{rebuilt_mb_per_s: ($size / 1e6 / ($(get_time) - $start) | round), per_mib_with_load: \$costs}")"
}
