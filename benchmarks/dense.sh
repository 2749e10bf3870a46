# shellcheck shell=bash disable=SC2154 # run_cases sets ringstore and case_directory.
# A scale model of the archive: seeded nodes whose indexes no cache holds. docs/benchmarks.md explains the scaling.

archive_node_count=240 archive_partition_count=65536 archive_object_count=1200000000 archive_rate=115200

# run_host_step HOST_INDEX STEP ARGUMENT... runs a step of hosts/host.sh. Index -1 is the controllers' host.
run_host_step() {
	local directory=$case_directory/hosts/$1
	BASE_PORT=$(get_node_port "$1" 0) "$case_directory/bundle/host.sh" "$2" "$directory" "$directory" "${@:3}"
}

# get_node_port NODE_INDEX OFFSET
get_node_port() { echo $((CONTROLLER_PORT + 10 + 4 * $1 + $2)); }

# run_on_nodes FUNCTION calls it with each node's index, concurrently.
run_on_nodes() {
	local index pid pids=()
	for ((index = 0; index < node_count; index++)); do
		"$1" "$index" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid" || fail "$1 has failed"; done
}

seed_node() { run_host_step "$1" seed "node-$1" 127.0.0.1 "zone-$1" >/dev/null; }

start_seeded_node() {
	run_host_step "$1" start --memory-directory "$memory_directory" --index-memory-bytes "$index_memory_bytes" "${node_flags[@]}"
}

# describe_process ROLE INDEX DIRECTORY PID_NAME METRICS_PORT prints an element of "processes" in cluster.json.
describe_process() {
	jq --null-input --arg role "$1" --arg index "$2" --arg directory "$3" --arg name "$4" --arg port "$5" --argjson pid "$(<"$3/$4.pid")" \
		'{name: "\($role)-\($index)", $role, $pid, log: "\($directory)/\($name).log", data_dir: "\($directory)/disk",
		metrics_address: "127.0.0.1:\($port)", endpoint: "127.0.0.1:\($port | tonumber - 1)"}'
}

# describe_seeded_cluster writes the fields of cluster.json that the functions of cluster.sh read, except for "command".
describe_seeded_cluster() {
	local index
	mkdir "$case_directory/cluster"
	{
		for ((index = 0; index < node_count; index++)); do
			describe_process node "$index" "$case_directory/hosts/$index" node "$(get_node_port "$index" 2)"
			describe_process daemon "$index" "$case_directory/hosts/$index" daemon "$(get_node_port "$index" 3)"
		done
		for index in 0 1 2; do describe_process controller "$index" "$case_directory/hosts/-1" "controller-$((index + 1))" 0; done
	} | jq --slurp --arg admin_config "$case_directory/hosts/-1/cluster/admin.toml" \
		'{$admin_config, region: "us-east-1", endpoints: map(select(.role == "node") | .endpoint), processes: .}' >"$case_directory/cluster/cluster.json"
}

stop_seeded_cluster() {
	local directory
	for directory in "$case_directory"/hosts/*/; do
		[[ ! -d $directory ]] || run_host_step "$(basename "$directory")" stop
	done
	rm -rf "$memory_directory"
}

# start_seeded_cluster returns when the first survey has ended. It sets the flags of the archive's load in dense_load.
start_seeded_cluster() {
	local partition_count=${PARTITIONS:-64} object_count rate interval_ms create_pid init_flags
	node_count=${NODES:-14}
	object_count=${OBJECTS:-$((archive_object_count * partition_count / archive_partition_count))}
	rate=${RATE:-$((archive_rate * node_count / archive_node_count))}
	# A partition receives as many writes per checkpoint-interval as one of the archive does in the default of 30 s.
	interval_ms=$((30000 * archive_rate * partition_count / archive_partition_count / rate))
	# An object has as much index memory as in the archive, whose nodes have the default of 1 GiB.
	index_memory_bytes=$((2 ** 30 * object_count / (node_count * archive_object_count / archive_node_count)))
	index_memory_bytes=${INDEX_MEMORY_BYTES:-$((index_memory_bytes > 16 << 20 ? index_memory_bytes : 16 << 20))}
	read -ra node_flags <<<"${NODE_FLAGS:-}"
	read -ra init_flags <<<"${INIT_FLAGS:-}"
	export CONTROLLER_PORT=${BASE_PORT:-9000} LISTEN_HOST=127.0.0.1
	memory_directory=$(mktemp --directory --tmpdir=/dev/shm)
	trap 'stop_seeded_cluster; clean_up' EXIT

	RINGSTORE=$ringstore benchmarks/hosts/host.sh prepare "$case_directory/bundle" 127.0.0.1 --objects "$object_count" \
		--tenants "${TENANTS:-18}" --cold-share "${COLD_SHARE:-0.3}"
	GOMAXPROCS=4 run_host_step -1 create "$node_count" --partitions "$partition_count" --set "checkpoint-interval=${interval_ms}ms" \
		"${init_flags[@]}" >/dev/null &
	create_pid=$!
	run_on_nodes seed_node
	wait "$create_pid"
	GOMAXPROCS=4 run_on_nodes start_seeded_node
	describe_seeded_cluster
	wait_until "${START_TIMEOUT:-600}" has_status '.health == "ok"'
	benchmarks/evict_files.py "$case_directory"/hosts/*/disk &

	# A replaced blob is collected at most 20 intervals later.
	dense_warmup_seconds=${WARMUP:-$((24 * interval_ms / 1000))}
	dense_load=(--dataset "$case_directory/bundle/dataset.json" --slice 0 --state "$case_directory/state" --distribution hotspot
		--workload "${WORKLOAD:-get=900,put=250,delete=10,list=5}" --size 4KiB --rate "$rate" --connections "${CONNECTIONS:-$((72 * node_count))}")
}

# write_counters NAME writes the nodes' cumulative counters, and those of the disk of case_directory, as a report.
write_counters() {
	{
		query_cluster '.processes[] | select(.role == "node") | "http://\(.metrics_address)/metrics"' | xargs curl --silent | awk '
			/^ringstore_s3_requests_total/ { print "operations", $NF }
			/^ringstore_s3_requests_total.*"GetObject"/ { print "gets", $NF }
			/^ringstore_s3_requests_total.*"(Put|Delete)Object"/ { print "writes", $NF }
			/^ringstore_rpc_requests_total/ { print "calls", $NF }
			/^ringstore_hedged_requests_total/ { print "hedges", $NF }
			/^ringstore_fence_actions_total/ { print "removals", $NF }
			/^process_cpu_seconds_total/ { print "node_seconds", $NF }'
		query_cluster '.processes[] | select(.role == "node") | "/proc/\(.pid)/io"' | xargs cat | awk '/^read_bytes/ { print "node_read_bytes", $2 }'
		awk -v device="$(stat --format '%Hd %Ld' "$case_directory")" \
			'$1 " " $2 == device { print "disk_reads", $4; printf "disk_read_bytes %.0f\n", $6 * 512 }' /proc/diskstats
	} | jq --null-input --raw-input 'reduce (inputs | split(" ")) as [$name, $value] ({}; .[$name] += ($value | tonumber))' >"$case_directory/$1.json"
}

# format_counters FIRST_REPORT LAST_REPORT
format_counters() {
	jq --slurp --raw-output 'def divide($a; $b): if $b > 0 then ($a // 0) / $b * 100 | round / 100 else "-" end;
		.[0] as $first | .[1] | with_entries(.value -= ($first[.key] // 0))
		| "node cpu \(.node_seconds * 1e6 / .operations | round) us/op, \(divide(.calls; .operations)) calls/op,"
		+ " \(divide(.hedges; .operations)) hedges/op, \(divide(.removals; .writes)) removals/write, \(divide(.disk_reads; .gets)) disk reads/GET,"
		+ " \(divide(.node_read_bytes / 1024; .gets)) KiB read/GET, share of the disk'\''s read bytes \(divide(.node_read_bytes; .disk_read_bytes))"' \
		"$case_directory/$1.json" "$case_directory/$2.json"
}

# format_failures REPORT_NAME gives the count and an example of each kind of error, if any.
format_failures() {
	query_report "$1" '[.live_errors, .dead_endpoint_errors | . // {} | to_entries[] | "; \(.value.count) \(.key), such as \(.value.examples[0][:200])"] | add // ""'
}

case_dense-rate() {
	local duration=${DURATION:-20} command_pid=
	((duration >= 4)) || fail "DURATION=$duration is below 4"
	start_seeded_cluster
	[[ ${PAUSE_REMOVALS:-0} == 0 ]] || run_admin removals pause >/dev/null
	start_load result "${dense_load[@]}" --warmup "${dense_warmup_seconds}s" --start-at $((EPOCHSECONDS + 1))
	sleep $((dense_warmup_seconds + 1))
	write_counters first
	if [[ -n ${DURING_LOAD:-} ]]; then
		RINGSTORE=$ringstore RINGSTORE_CONFIG=$(query_cluster .admin_config) CLUSTER_FILE=$case_directory/cluster/cluster.json bash -c "$DURING_LOAD" &
		command_pid=$!
	fi
	sleep $((duration - 2))
	write_counters last
	wait_for_load "$load_pid"
	[[ -z $command_pid ]] || wait "$command_pid"
	echo "$(format_report result); all operations p50/p99 $(query_report result '.total | "\(.p50_ms | tenths)/\(.p99_ms | tenths)"') ms;" \
		"$(format_counters first last)$(format_failures result)"
}
