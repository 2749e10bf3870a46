# shellcheck shell=bash
# The case of run.sh in which a rack misses many writes and returns. docs/benchmarks.md says how it stands for an hour.
# shellcheck disable=SC2154

rack_nodes=(0 5 10)

# get_peak_memory ROLE prints the highest peak RSS, in MiB, of the running processes of ROLE.
get_peak_memory() {
	local pid
	for pid in $(query_cluster ".processes[] | select(.role == \"$1\") | .pid"); do cat "/proc/$pid/status" 2>/dev/null || true; done |
		awk '/^VmHWM/ && $2 > peak { peak = $2 } END { print int(peak / 1024) }'
}

# start_process NAME runs the command of a process that has been killed.
start_process() {
	local command
	mapfile -t command < <(get_process_field "$1" 'command[]')
	"${command[@]}" >>"$(get_process_field "$1" log)" 2>&1 &
	query_cluster "(.processes[] | select(.name == \"$1\") | .pid) = $!" >"$case_directory/cluster.json"
	mv "$case_directory/cluster.json" "$case_directory/cluster/cluster.json"
}

# format_phase REPORT_NAME
format_phase() {
	echo "p99 $(compute_ratio "$1" healthy '.operations | map(.p99_ms) | max')x ($(format_report "$1"))," \
		"node $(get_peak_memory node) MiB, daemon $(get_peak_memory daemon) MiB"
}

case_rack-outage() {
	local index endpoints steady write_count=${KEYS:-5625000} returned_at steady_pid round=0
	# As in most of an hour, repair copies to the handoffs. The rack stays in the rings, because dead-node measures moves.
	start_cluster 15 --zones a,b,c,d,e --set repair-after=10s --set node-out-after=24h
	endpoints=$(query_cluster ".endpoints | del(.[$(IFS=,; echo "${rack_nodes[*]}")]) | join(\",\")")
	steady=(--endpoint "$endpoints" --state "$case_directory/steady" --keys 20000 --cold-share 0.3 --size 4KiB-64KiB --connections 512
		--rate "${RATE:-7200}")
	run_load healthy "${steady[@]}" --warmup "${PEAK_WARMUP:-45}s"
	echo "healthy $(format_phase healthy)"

	for index in "${rack_nodes[@]}"; do signal_node KILL "$index"; done
	run_load missed --endpoint "$endpoints" --state "$case_directory/state" --bucket listing --workload put --distribution sequential \
		--keys "$write_count" --operations "$write_count" --size 64 --connections 256 --duration 0 --warmup 0
	run_load down "${steady[@]}"
	echo "  down, after $write_count PUTs at $(format_report missed): $(format_phase down)"

	returned_at=$(get_time)
	start_load returned "${steady[@]}" --warmup 0
	steady_pid=$load_pid
	for index in "${rack_nodes[@]}"; do
		start_process "node-$index"
		start_process "daemon-$index"
	done
	for index in "${rack_nodes[@]}"; do wait_until 120 is_node_ready "$index"; done
	printf '  ready after %s s; listing %s, %s s after the return\n' "$(get_elapsed_seconds "$returned_at")" "$(verify_listing)" \
		"$(get_elapsed_seconds "$returned_at")"
	while wait_for_load "$steady_pid"; do
		echo "  catch-up until $(get_elapsed_seconds "$returned_at") s: $(format_phase returned)"
		if has_status '.health == "ok"'; then
			echo "  ok within $(get_elapsed_seconds "$returned_at") s"
			return
		fi
		((++round < ${CATCH_UP_ROUNDS:-360})) || fail "the health is not ok after round_count=$round loads"
		start_load returned "${steady[@]}" --warmup 0
		steady_pid=$load_pid
	done
}
