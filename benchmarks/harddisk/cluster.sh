# shellcheck shell=bash
# Starts a cluster on emulated hard disks, and counts their accesses. run_cases sets ringstore and case_directory.
# shellcheck disable=SC2154

: "${NODE_COUNT:=14}" "${DISKS_PER_NODE:=1}" "${PARTITION_COUNT:=256}" "${BASE_PORT:=20000}" "${DURATION:=20}"
disk_count=$((NODE_COUNT * DISKS_PER_NODE))
node_indexes=$(seq 0 $((NODE_COUNT - 1)))
disk_indexes=$(seq 0 $((disk_count - 1)))

# start_process NAME COMMAND...
start_process() {
	"${@:2}" >>"$case_directory/logs/$1.log" 2>&1 &
	echo $! >"$case_directory/pids/$1"
	disown $!
}

# stop_processes NAME_PATTERN [SIGNAL]
stop_processes() {
	local pid pids
	pids=$(find "$case_directory/pids" -type f -name "$1" -exec cat {} \; -delete)
	for pid in $pids; do kill "-${2:-TERM}" "$pid" 2>/dev/null || true; done
	for pid in $pids; do wait_until 60 has_exited "$pid"; done
}

# set_delay 0|1
set_delay() { echo "$1" >"$case_directory/images/delay"; }

mount_disk() { mount -o noatime "$(<"$case_directory/loops/$1")" "$case_directory/disks/$1"; }

create_disks() {
	local index
	mkdir -p "$case_directory"/{images,loops,logs,pids}
	go build -o "$case_directory/emulator" ./benchmarks/harddisk
	setsid "$case_directory/emulator" -disks "$disk_count" -backing-directory "$case_directory" "$case_directory/images" >&2 &
	wait_until 60 test -e "$case_directory/images/delay"
	set_delay 0
	for index in $disk_indexes; do
		losetup --find --show --direct-io=on --sector-size 4096 "$case_directory/images/disk$index" >"$case_directory/loops/$index"
		mkfs.xfs -q -K -l size=64m "$(<"$case_directory/loops/$index")"
		mkdir -p "$case_directory/disks/$index"
		mount_disk "$index"
	done
}

start_node() { start_process "node-$1" "$ringstore" node --config "$case_directory/node-$1/node.toml"; }

start_daemon() {
	start_process "daemon-$1" "$ringstore" daemon --config "$case_directory/node-$1/daemon.toml" --max-threads 2
}

start_nodes() {
	local index
	for index in $node_indexes; do start_node "$index" && start_daemon "$index"; done
}

create_token() { "$ringstore" token create "$1" --json | jq -r .token; }

create_controllers() {
	local id directory
	for id in 1 2 3; do
		directory=$case_directory/controller-$id
		if ((id == 1)); then
			"$ringstore" cluster create --controllers "$(seq -s, -f '127.0.0.1:%.0f' $((BASE_PORT + 1)) $((BASE_PORT + 3)))" \
				--rpc-address "127.0.0.1:$((BASE_PORT + id))" --data-directory "$directory/data" -o "$directory"
		else
			create_token controller | "$ringstore" join controller "$id" --token-file - \
				--rpc-address "127.0.0.1:$((BASE_PORT + id))" --data-directory "$directory/data" -o "$directory"
		fi
		start_process "controller-$id" "$ringstore" controller --config "$directory/controller.toml" \
			--metrics-address "127.0.0.1:$((BASE_PORT + 3 + id))"
		wait_until 60 "$ringstore" token create controller 2>/dev/null
	done
}

# join_node INDEX uses the ports from BASE_PORT + 10 + 3 * INDEX for S3, RPC and metrics.
join_node() {
	local directory=$case_directory/node-$1 port=$((BASE_PORT + 10 + 3 * $1))
	mkdir -p "$directory/index"
	create_token node | "$ringstore" join node --token-file - --name "node-$1" -o "$directory" \
		--device "$(seq -s, -f "$case_directory/disks/%.0f" $(($1 * DISKS_PER_NODE)) $((($1 + 1) * DISKS_PER_NODE - 1)))" \
		--index-directory "$directory/index" --state-directory "$directory/state" --memory-directory "$directory/memory" \
		--max-threads 2 --shutdown-delay 0s --profiling \
		--s3-address "127.0.0.1:$port" --rpc-address "127.0.0.1:$((port + 1))" --metrics-address "127.0.0.1:$((port + 2))"
}

# create_cluster does nothing if an earlier case of the sequence has called it. The delay is disabled until restart_uncached.
create_cluster() {
	local index
	[[ ! -f $case_directory/tenant.json ]] || return 0
	export RINGSTORE_CONFIG=$case_directory/controller-1/admin.toml
	create_disks
	create_controllers
	for index in $node_indexes; do join_node "$index"; done
	start_nodes
	"$ringstore" cluster init --wait-for-nodes "$NODE_COUNT" --partitions "$PARTITION_COUNT"
	"$ringstore" status --wait 2m
	"$ringstore" tenant create bench --json >"$case_directory/tenant.json"
} >/dev/null

# restart_uncached empties the caches of the nodes and the page cache of the disks, and then enables the delay.
restart_uncached() {
	local index
	set_delay 0
	stop_processes 'daemon-*'
	stop_processes 'node-*'
	for index in $disk_indexes; do umount "$case_directory/disks/$index" && mount_disk "$index" || return; done
	start_nodes
	"$ringstore" status --wait 3m >/dev/null
	# Writes to other keys elect the coordinators, whose commits would otherwise be measured.
	run_bench --workload put --keys 4000 --operations 4000 --cold-share 0.5 --size 64 --connections 8 >/dev/null
	sleep 2
	# The replay of the logs has read the newest segments.
	find "$case_directory/disks" -name '*.log' -ignore_readdir_race -exec dd if={} iflag=nocache count=0 status=none \;
	set_delay 1
}

# run_bench BENCH_FLAGS... prints the JSON report.
run_bench() {
	"$ringstore" bench --endpoint "$(seq -s, -f '127.0.0.1:%.0f' $((BASE_PORT + 10)) 3 $((BASE_PORT + 9 + 3 * NODE_COUNT)))" \
		--tenants-file "$case_directory/tenant.json" --distribution uniform --probe-timeout 5s --json "$@"
}

read_counters() { cat "$case_directory/images/counters"; }

# compute_disk_costs EARLIER_COUNTERS DIVISOR prints the work of all disks since then as JSON. An access is a seek or a rotation wait.
compute_disk_costs() {
	read_counters | jq -c --argjson before "$1" --argjson divisor "$2" '
		def get_delta(counter): (map(counter) | add) - ($before | map(counter) | add);
		{
			accesses: get_delta(.read_seeks + .write_seeks + .rotation_waits), read_seeks: get_delta(.read_seeks),
			flushes: get_delta(.flushes), busy_ms: get_delta(.busy_ms),
			read_kib: get_delta(.read_bytes / 1024), written_kib: get_delta(.written_bytes / 1024)
		} | map_values(. / $divisor * 100 | round / 100)'
}

# measure_bench LABEL BENCH_FLAGS... prints one line of JSON.
measure_bench() {
	local before report
	before=$(read_counters)
	report=$(run_bench --no-preload "${@:2}") || fail "ringstore bench has failed: $(jq -r .error <<<"$report")"
	sleep 1.5 # The devices write in the background after the last request.
	jq -c --arg name "$1" --argjson disk_count "$disk_count" \
		--argjson per_operation "$(compute_disk_costs "$before" "$(jq .total.successes <<<"$report")")" '
		{$name, operations: .total.successes, errors: (.total.live_errors + .total.dead_endpoint_errors)}
		+ ({
			ops_per_s_per_disk: (.total.ops_per_s / $disk_count), p50_ms: .total.p50_ms, p99_ms: .total.p99_ms,
			slowest_operation_p99_ms: (.operations | map(.p99_ms) | max), no_op_p99_ms: .no_op_probe.p99_ms
		} | map_values(values * 10 | round / 10)) + {$per_operation}' <<<"$report"
}

delete_cluster() {
	local file
	set +e
	set_delay 0
	stop_processes '*' KILL
	for file in "$case_directory"/loops/*; do
		[[ -s $file ]] || continue
		umount "$case_directory/disks/${file##*/}"
		losetup --detach "$(<"$file")"
		rm "$file"
	done
	# The emulator exits when its filesystem is unmounted.
	if mountpoint -q "$case_directory/images"; then wait_until 60 umount "$case_directory/images" 2>/dev/null; fi
	rm -rf --one-file-system "$case_directory"
}
