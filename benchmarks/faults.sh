# shellcheck shell=bash
# Slows the processors, the disk or the network of nodes under an open loop. The CPU cases, the disk cases and packet-loss need root.
# shellcheck disable=SC2154,SC2317,SC2329

# Go listens with Multipath TCP by default, which lacks the socket options of netfault.
export GODEBUG=multipathtcp=0${GODEBUG:+,$GODEBUG}

# mount_loop_device COMMAND... moves the data of the stopped node-3 to a filesystem of its own, and executes COMMAND.
# A throttled process could otherwise block the journal of the filesystem that the other nodes use.
mount_loop_device() {
	local data_directory
	data_directory=$(get_process_field node-3 data_dir)
	truncate --size 64G "$case_directory/disk.img"
	mkfs.ext4 -q -m 0 -d "$data_directory" -E lazy_journal_init=1 "$case_directory/disk.img"
	mount -o loop,noinit_itable "$case_directory/disk.img" "$data_directory"
	losetup --direct-io=on "$(findmnt --noheadings --output SOURCE "$data_directory")"
	exec "$@"
}

# prepare_disk sets disk_cgroup and disk_number.
prepare_disk() {
	[[ -z ${disk_cgroup:-} ]] || return 0
	if [[ -d /sys/fs/cgroup/blkio ]]; then
		disk_cgroup=/sys/fs/cgroup/blkio/ringstore-bench-$$
	else
		disk_cgroup=/sys/fs/cgroup/ringstore-bench-$$
		grep --quiet --word-regexp io /sys/fs/cgroup/cgroup.subtree_control || fail "the root cgroup lacks the controller io"
	fi
	mkdir "$disk_cgroup" || fail "cannot create cgroup=$disk_cgroup; the disk cases need root"
	disk_directory=$(get_process_field node-3 data_dir)
	trap 'release_disk; clean_up; rmdir "$disk_cgroup"' EXIT
	restart_node 3 mount_loop_device
	disk_number=$(findmnt --noheadings --raw --output MAJ:MIN "$disk_directory")
	get_process_field node-3 pid >"$disk_cgroup/cgroup.procs"
}

release_disk() {
	[[ -z ${disk_number:-} ]] || limit_disk 0 0
	umount --lazy "$disk_directory" || true
}

# limit_disk WRITES_PER_SECOND BYTES_PER_SECOND takes 0 for no limit. The second limit also applies to reads.
limit_disk() {
	if [[ -f $disk_cgroup/io.max ]]; then
		echo "$disk_number wiops=${1/#0/max} wbps=${2/#0/max} rbps=${2/#0/max}" >"$disk_cgroup/io.max"
	else
		echo "$disk_number $1" >"$disk_cgroup/blkio.throttle.write_iops_device"
		echo "$disk_number $2" >"$disk_cgroup/blkio.throttle.write_bps_device"
		echo "$disk_number $2" >"$disk_cgroup/blkio.throttle.read_bps_device"
	fi
}

# start_impaired_load returns when the fault is due, so that the report includes its detection.
start_impaired_load() {
	start_load impaired "${open_loop[@]}" --duration "${FAULT_DURATION:-20}s" "$@"
	sleep 4
}

# measure_disk_fault WRITES_PER_SECOND BYTES_PER_SECOND
measure_disk_fault() {
	measure_open_loop
	prepare_disk
	start_impaired_load
	limit_disk "$@"
	wait_for_load "$load_pid"
	limit_disk 0 0
	format_impairment
}

# measure_network_fault KIND BENCH_FLAG... spares the S3 port of node-3.
measure_network_fault() {
	local peer_pids fault_pid
	measure_open_loop
	[[ -f $work_directory/netfault ]] || go build -o "$work_directory/netfault" ./benchmarks/netfault
	mapfile -t peer_pids < <(query_cluster '.processes[] | select(.name != "node-3") | .pid')
	start_impaired_load "${@:2}"
	"$work_directory/netfault" "$1" "$(query_cluster '.endpoints[3] | split(":") | last')" "$(get_process_field node-3 pid)" "${peer_pids[@]}" &
	fault_pid=$!
	wait_for_load "$load_pid"
	kill "$fault_pid"
	wait "$fault_pid"
	format_impairment
}

# measure_cut DIRECTION sends no request to the gateway of node-3, which cannot reach a quorum.
measure_cut() {
	measure_open_loop
	measure_network_fault "$1" --endpoint "$(query_cluster '.endpoints | del(.[3]) | join(",")')"
}

# stall_node INDEX SECONDS pauses the node for up to 1.9 s at a time, and lets it run for 50 to 250 ms in between.
stall_node() {
	local deadline=$((SECONDS + $2)) pid
	pid=$(get_process_field "node-$1" pid)
	while ((SECONDS < deadline)); do
		kill -STOP "$pid"
		sleep "$((RANDOM % 2)).$((RANDOM % 10))"
		kill -CONT "$pid"
		sleep "0.$((RANDOM % 3))5"
	done
}

# With 30 tenants, every node is a primary of some listing shard. The gateways of the faulty nodes get no request.
case_stalling-node() {
	local index load=(--tenants-file "$case_directory/tenants" --keys 20000 --size 512 --cold-share 0.3 --distribution hotspot
		--state "$case_directory/state")
	start_cluster 14 --max-threads 2
	for index in $(seq 30); do run_admin tenant create "tenant-$index"; done >"$case_directory/tenants"
	run_load preload "${load[@]}" --warmup 0 --operations 1
	start_load result "${load[@]}" --rate 2000 --connections 3000 --warmup 0 --duration 75s \
		--endpoint "$(query_cluster '.endpoints | del(.[3, 5, 8, 11]) | join(",")')"
	sleep 4
	signal_node STOP 3
	sleep 7
	run_admin node remove node-3 >/dev/null
	for index in 8 5 11; do
		sleep 2
		stall_node "$index" 17
	done
	wait_for_load "$load_pid"
	echo "p99 of all operations $(query_report result '.total.p99_ms | tenths') ms; $(format_report result)"
}

case_slow-disk() { measure_disk_fault 10 0; }
case_hung-disk() { measure_disk_fault 0 2; }
case_packet-loss() { measure_network_fault loss; }
case_inbound-cut() { measure_cut inbound; }
case_outbound-cut() { measure_cut outbound; }

# limit_cpu INDEX PERCENT_OF_A_CORE uses a period of 10 ms, or of 100 ms if a fifth of the quota would be below the kernel's minimum of 1 ms.
limit_cpu() {
	local cgroup=$cpu_cgroup-$1 period=10000 quota
	((cpu_percent >= 50)) || period=100000
	quota=$((period * $2 / 100))
	if [[ -f $cgroup/cpu.max ]]; then
		echo "$quota $period" >"$cgroup/cpu.max"
	else
		echo "$period" >"$cgroup/cpu.cfs_period_us"
		echo "$quota" >"$cgroup/cpu.cfs_quota_us"
	fi
}

# prepare_quotas starts 20 nodes with equal quotas, which add up to 60% of the cores, and measures them at 70% of their peak.
# The gateways of slow_indexes get their share from a second generator, which ignores their readiness.
prepare_quotas() {
	[[ -z ${cpu_cgroup:-} ]] || return 0
	local index rate
	slow_indexes=(3 11) cpu_percent=$((3 * $(nproc))) cpu_cgroup=/sys/fs/cgroup/ringstore-bench-$$
	[[ ! -d /sys/fs/cgroup/cpu ]] || cpu_cgroup=/sys/fs/cgroup/cpu/ringstore-bench-$$
	start_cluster 20 --max-threads 2
	other_gateways=(--keys "${KEYS:-20000}" --cold-share 0.3 --size 2KiB --state "$case_directory/state"
		--endpoint "$(query_cluster '.endpoints | del(.[3, 11]) | join(",")')")
	slow_gateways=(--keys 500 --cold-share 0.3 --size 2KiB --state "$case_directory/slow-state" --connections 256
		--endpoint "$(query_cluster '[.endpoints[3, 11]] | join(",")')")
	run_load preload "${other_gateways[@]}" --warmup 0 --operations 1
	run_load preload "${slow_gateways[@]}" --warmup 0 --operations 1
	trap 'clean_up; rmdir "$cpu_cgroup"-*' EXIT
	for index in $(seq 0 19); do
		mkdir "$cpu_cgroup-$index" || fail "cannot create cgroup=$cpu_cgroup-$index; the CPU cases need root"
		limit_cpu "$index" "$cpu_percent"
		get_process_field "node-$index" pid >"$cpu_cgroup-$index/cgroup.procs"
	done
	run_load peak "${other_gateways[@]}" --connections 256 --warmup "${PEAK_WARMUP:-10}s"
	rate=$(query_report peak '.total.ops_per_s * 0.7')
	other_gateways+=(--connections 2048 --rate "$(jq --null-input "$rate * 0.9")")
	slow_gateways+=(--rate "$(jq --null-input "$rate * 0.1")")
	start_load slow "${slow_gateways[@]}"
	slow_load_pid=$load_pid
	run_load healthy "${other_gateways[@]}"
	wait_for_load "$slow_load_pid"
}

is_named_slow() { has_status '[.nodes[] | select(.slowness)] | map(.name) | contains(["node-3", "node-11"])'; }

# measure_slow_nodes COMMAND... runs COMMAND INDEX in the background for each slow node, when the fault is due.
measure_slow_nodes() {
	local index start naming_time=never fault_pids=() duration=${FAULT_DURATION:-20}
	prepare_quotas
	start_load slow "${slow_gateways[@]}" --duration "${duration}s"
	slow_load_pid=$load_pid
	start_load impaired "${other_gateways[@]}" --duration "${duration}s"
	sleep 4
	start=$(get_time)
	for index in "${slow_indexes[@]}"; do
		"$@" "$index" "$((duration - 2))" &
		fault_pids+=($!)
	done
	while [[ $naming_time == never ]] && ! has_exited "$load_pid"; do
		! is_named_slow || naming_time="after $(get_elapsed_seconds "$start") s"
		sleep 0.5
	done
	wait_for_load "$load_pid"
	wait_for_load "$slow_load_pid"
	wait "${fault_pids[@]}"
	echo "named $naming_time; p99 of all $(compute_ratio impaired healthy .total.p99_ms)x, worst $(query_report impaired '.total.max_ms | round') ms;" \
		"$(format_impairment); slow gateways $(format_report slow)"
}

# throttle_node INDEX SECONDS
throttle_node() {
	limit_cpu "$1" "$((cpu_percent / 5))"
	sleep "$2"
	limit_cpu "$1" "$cpu_percent"
}

# pause_node INDEX SECONDS lets the node run for 20 ms of each 100.
pause_node() {
	local deadline=$((SECONDS + $2)) pid
	pid=$(get_process_field "node-$1" pid)
	while ((SECONDS < deadline)); do
		kill -STOP "$pid"
		sleep 0.08
		kill -CONT "$pid"
		sleep 0.02
	done
}

case_slow-cpu() { measure_slow_nodes throttle_node; }
case_paused-cpu() { measure_slow_nodes pause_node; }
