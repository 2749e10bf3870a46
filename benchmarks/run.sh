#!/usr/bin/env bash
# Runs each named case on a new local cluster with default settings, and prints one line for each.
# Needs Linux, jq, curl and taskset; root for the faults of disks and packet-loss, openssl for https, and python3 for dense-rate.
# docs/benchmarks.md lists the cases.
# shellcheck disable=SC2317,SC2329 # The functions case_* are called by name.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/cluster.sh
source benchmarks/dense.sh
source benchmarks/background.sh
source benchmarks/faults.sh
source benchmarks/listing.sh
source benchmarks/outage.sh
source benchmarks/removal.sh
source benchmarks/many_devices.sh

small=(--connections "${CONNECTIONS:-1024}" --keys "${KEYS:-100000}")
archive=(--connections "${CONNECTIONS:-512}" --keys "${KEYS:-100000}" --cold-share 0.3 --size 4KiB-64KiB)
large=(--connections "${CONNECTIONS:-32}" --keys 128 --size 8MiB)
# These fill the disk at its full bandwidth, so they are short. A warm-up would credit the run with bytes that were written before it.
large_writes=("${large[@]}" --connections "${CONNECTIONS:-64}" --distribution uniform --warmup 0 --duration "${WRITE_DURATION:-12}s")
multipart=("${large_writes[@]}" --workload multipart --size 32MiB)
# A virtual disk can slow down during long writes, so the large writes and dd store at most the same number of bytes.
write_mebibytes=$((${WRITE_GIB:-8} * 1024))
hot_mebibytes=$((write_mebibytes / 3)) cold_mebibytes=$((write_mebibytes * 2 / 3))
# The keys hold 16 times as much as the cache of a gateway. The warm-up fills those caches and the page cache.
large_reads=("${large[@]}" --workload get --keys "${KEYS:-512}" --distribution uniform --warmup "${READ_WARMUP:-15}s"
	--connections "${CONNECTIONS:-128}")

# measure_load NODES BENCH_FLAG...
measure_load() {
	start_cluster "${NODES:-$1}"
	shift
	if [[ -n ${SWEEP:-} ]]; then
		sweep_connections "$@" --state "$case_directory/state"
	else
		run_load result "$@"
		format_report result
	fi
}

# sweep_connections BENCH_FLAG... measures the sustained load at each connection count in SWEEP.
sweep_connections() {
	local connection_count warmup_seconds=${PEAK_WARMUP:-45}
	for connection_count in $SWEEP; do
		run_load result "$@" --connections "$connection_count" --warmup "${warmup_seconds}s"
		echo "$connection_count: $(format_report result)"
		warmup_seconds=1
	done
}

# measure_peak starts 14 nodes and writes the report "peak". Later loads with ${resumed[@]} use the same keys.
measure_peak() {
	[[ ! -f $case_directory/peak.json ]] || return 0
	start_cluster 14
	resumed=("${archive[@]}" --state "$case_directory/state")
	# The warm-up lets checkpoints and garbage collection begin, because the later loads include them.
	run_load peak "${resumed[@]}" --warmup "${PEAK_WARMUP:-45}s"
}

# measure_open_loop writes the report "healthy" at 70% of the peak, and sets the flags of that load in open_loop.
measure_open_loop() {
	measure_peak
	open_loop=("${resumed[@]}" --connections 2048 --rate "$(query_report peak '.total.ops_per_s * 0.7')")
	[[ -f $case_directory/healthy.json ]] || run_load healthy "${open_loop[@]}"
}

format_impairment() {
	echo "p99 $(compute_ratio impaired healthy '.operations | map(.p99_ms) | max')x; healthy $(format_report healthy); impaired $(format_report impaired)"
}

# measure_repair BENCH_FLAG... loses the disk of a node, and times its repair on the idle cluster.
measure_repair() {
	local start seconds mebibytes copy_count
	start_cluster 14
	run_load put --workload put --distribution sequential --duration 0 --warmup 0 "$@"
	signal_node KILL 3
	wait_until 60 has_status '.nodes_down == 1'
	mebibytes=$(du --summarize --block-size=1M "$(get_process_field node-3 data_dir)" | cut -f 1)
	start=$(get_time)
	run_admin node remove node-3 >/dev/null
	wait_for_moves
	seconds=$(get_elapsed_seconds "$start")
	copy_count=$(query_cluster '.processes[] | select(.role == "daemon" and .name != "daemon-3") | "http://\(.metrics_address)/metrics"' |
		xargs curl --silent | awk '/^ringstore_daemon_repaired_copies_total/ { sum += $2 } END { print sum }')
	echo "$mebibytes MiB and $copy_count copies in $seconds s:" \
		"$(jq --null-input --raw-output "\"\($mebibytes / $seconds | round) MiB/s \($copy_count / $seconds | round) copies/s\""); put $(format_report put)"
}

# Huge pages make the buffers contiguous, which can double the rate of O_DIRECT.
case_disk() {
	local start index
	start=$(get_time)
	for index in 1 2 3 4; do
		GLIBC_TUNABLES=glibc.malloc.hugetlb=1 dd if=/dev/zero of="$case_directory/$index" bs=4M count=$((write_mebibytes / 16)) \
			oflag=direct conv=fsync status=none &
	done
	wait
	echo "$(jq --null-input "$write_mebibytes / $(get_elapsed_seconds "$start") | round") MiB/s written with O_DIRECT"
}

# A virtual machine maps memory and disk blocks at their first use, which slows the first loads.
case_prepare-machine() {
	local directory index
	memory_directory=$(mktemp --directory --tmpdir=/dev/shm)
	trap 'clean_up; rm -rf "$memory_directory"' EXIT
	for directory in "$memory_directory" "$case_directory"; do
		for index in $(seq 32); do
			dd if=/dev/zero of="$directory/$index" bs=4M count=$((${PREPARE_GIB:-40} * 8)) conv=fsync status=none &
		done
	done
	wait
	echo "wrote ${PREPARE_GIB:-40} GiB each to memory and disk"
}

case_hot-mix() { measure_load 5 "${small[@]}" --workload mix; }
case_hot-mix-64k() { measure_load 5 "${archive[@]}" --workload mix --cold-share 0 --size 64KiB --keys 20000; }
case_archive() { measure_load 14 "${archive[@]}"; }
case_archive-large() { measure_load 14 "${archive[@]}" --size 4KiB-64KiB=99,1MiB-4MiB=1 --keys "${KEYS:-20000}"; }
case_mix-up-to-64k() { measure_load 14 "${archive[@]}" --workload mix; }
case_mix-up-to-4m() { measure_load 14 "${archive[@]}" --workload mix --size 4KiB-64KiB=99,1MiB-4MiB=1 --keys "${KEYS:-20000}"; }
case_cold-mix() { measure_load 14 "${archive[@]}" --workload mix --cold-share 1 --size 4KiB; }
case_put-large-hot() { measure_load 14 "${large_writes[@]}" --workload put --operations $((hot_mebibytes / 8)); }
case_put-large-cold() { measure_load 14 "${large_writes[@]}" --workload put --operations $((cold_mebibytes / 8)) --cold-share 1; }
case_multipart-hot() { measure_load 14 "${multipart[@]}" --operations $((hot_mebibytes / 32)); }
case_multipart-cold() { measure_load 14 "${multipart[@]}" --operations $((cold_mebibytes / 32)) --cold-share 1; }
case_get-large-hot() { measure_load 14 "${large_reads[@]}"; }
case_get-large-cold() { measure_load 14 "${large_reads[@]}" --cold-share 1; }
case_get-popular-hot() { measure_load 14 "${large[@]}" --workload get; }
case_get-popular-cold() { measure_load 14 "${large[@]}" --workload get --cold-share 1; }
case_range-hot() { measure_load 14 "${large[@]}" --workload range --connections 256; }
case_range-cold() { measure_load 14 "${large[@]}" --workload range --connections 256 --cold-share 1; }
case_popular-key() { measure_load 5 "${small[@]}" --workload mix --distribution single; }
case_uniform-keys() { measure_load 5 "${small[@]}" --workload mix --distribution uniform; }

case_idle-client() {
	local load=("${archive[@]}" --workload mix --size 4KiB --keys "${KEYS:-2000}" --state "$case_directory/state")
	start_cluster "${NODES:-14}"
	run_load preload "${load[@]}" --warmup 0 --operations 1
	run_load result "${load[@]}" --connections 1
	echo "$(query_report result '[.operations[] | "\(.operation) \(.policy) p50 \(.p50_ms) ms"] | join(", ")'); $(format_report result)"
}

case_dead-node() {
	local start seconds
	measure_peak
	start=$(get_time)
	signal_node KILL 3
	run_admin node remove node-3 >/dev/null
	start_load impaired "${resumed[@]}" --duration 0 --warmup 0
	wait_for_moves
	seconds=$(get_elapsed_seconds "$start")
	kill -INT "$load_pid"
	wait_for_load "$load_pid"
	echo "ops/s per core $(compute_ratio peak impaired .server_cpu.us_per_op)x, redundant after $seconds s;" \
		"healthy $(format_report peak); impaired $(format_report impaired)"
}

case_kill-and-pause() {
	measure_open_loop
	start_impaired_load
	signal_node KILL 3
	signal_node STOP 8
	wait_for_load "$load_pid"
	signal_node CONT 8
	format_impairment
}

# One of 14 live nodes leaves, which moves about 8% of the data. The load ends with the last move.
case_rebalance() {
	local start
	measure_open_loop
	start_load impaired "${open_loop[@]}" --duration 0
	sleep 2
	start=$(get_time)
	run_admin node remove node-3 >/dev/null
	wait_for_moves
	kill -INT "$load_pid"
	wait_for_load "$load_pid"
	echo "moved in $(get_elapsed_seconds "$start") s, $(format_impairment)"
}

# pin_shell FIRST_CORE LAST_CORE confines the processes that this shell starts from now on.
pin_shell() { taskset --cpu-list --pid "$1-$2" "$BASHPID" >/dev/null; }

# start_pinned_cluster SERVER_CORES leaves the other cores to the generators, and the last one to that of the quiet tenant.
start_pinned_cluster() {
	server_core_count=$1 last_core=$(($(nproc) - 1))
	((server_core_count > 0 && server_core_count < last_core)) || fail "server_cores=$1 leaves fewer than 2 of $(nproc) cores to the generators"
	pin_shell 0 $((server_core_count - 1))
	start_cluster 12
	pin_shell "$server_core_count" $((last_core - 1))
}

# measure_beside_quiet_tenant BENCH_FLAG... writes the report "impaired" of that load, and those of a quiet tenant alone and beside it.
measure_beside_quiet_tenant() {
	local quiet=(--tenants-file "$case_directory/tenant" --bucket quiet --workload mix --keys 1000 --pids 0 --rate 200
		--state "$case_directory/quiet-state") quiet_pid
	run_admin tenant create quiet >"$case_directory/tenant"
	pin_shell "$last_core" "$last_core"
	run_load alone "${quiet[@]}"
	# The warm-up covers the opening of the connections, and the queue that forms before the limits apply.
	start_load quiet "${quiet[@]}" --warmup 5s
	quiet_pid=$load_pid
	pin_shell "$server_core_count" $((last_core - 1))
	run_load impaired "$@" --warmup 5s
	wait_for_load "$quiet_pid"
}

format_isolation() {
	echo "$(query_report impaired '"\(.total.live_errors) refusals with p99 \(.total.live_error_latency.p99_ms // 0 | tenths) ms, start delay p99 \(.start_delay.p99_ms // 0 | tenths) ms, \(.unsent // 0) unsent"'), largest peak RSS" \
		"$(query_cluster '.processes[] | "/proc/\(.pid)/status"' | xargs cat | awk '/^VmHWM/ && $2 > max { max = $2 } END { print int(max / 1024) }') MiB;" \
		"quiet tenant p99 $(compute_ratio quiet alone '.operations | map(.p99_ms) | max')x: $(format_report quiet); alone $(format_report alone)"
}

case_overload() {
	local goodput load=("${archive[@]}" --state "$case_directory/state")
	start_pinned_cluster "${SERVER_CORES:-$(($(nproc) * 3 / 8))}"
	run_load peak "${load[@]}" --warmup "${PEAK_WARMUP:-45}s"
	measure_beside_quiet_tenant "${load[@]}" --connections "${OVERLOAD_CONNECTIONS:-16384}" --threads "$(nproc)" \
		--rate "$(query_report peak '.total.ops_per_s * 3')"
	# The report's own rate also counts the seconds after the load, in which only its last requests wait.
	goodput=$(query_report impaired "[.timeline[1:${DURATION:-20}][].successes] | add / length")
	echo "goodput $(query_report peak "$goodput / .total.ops_per_s * 100 | round / 100")x; peak $(format_report peak); $(format_isolation)"
}

case_overload-large() {
	local transfers=("${large[@]}" --cold-share 0.3 --distribution uniform --state "$case_directory/large-state")
	start_pinned_cluster "${SERVER_CORES:-$(($(nproc) * 3 / 4))}"
	run_load large "${transfers[@]}" --warmup 0 --operations 1
	measure_beside_quiet_tenant "${transfers[@]}" --connections "${OVERLOAD_CONNECTIONS:-448}"
	echo "$(format_report impaired); $(format_isolation)"
}

case_repair-large-hot() { measure_repair --connections 32 --size 8MiB --keys "${KEYS:-2048}" --operations "${KEYS:-2048}"; }
case_repair-large-cold() { measure_repair --connections 32 --size 8MiB --keys "${KEYS:-2048}" --operations "${KEYS:-2048}" --cold-share 1; }
case_repair-small-hot() { measure_repair --connections 512 --keys "${KEYS:-1000000}" --operations "${KEYS:-1000000}"; }
case_repair-small-cold() { measure_repair --connections 512 --keys "${KEYS:-300000}" --operations "${KEYS:-300000}" --cold-share 1; }

case_repair-under-load() {
	local start seconds load=("${archive[@]}" --keys 20000 --size 4KiB --workload mix --rate $((240 * 14)) --state "$case_directory/state")
	start_cluster 14 --max-threads 4 --partitions 128
	run_load put --workload put --distribution sequential --duration 0 --warmup 0 --connections 512 --size 512 --cold-share 0.85 \
		--keys "${KEYS:-500000}" --operations "${KEYS:-500000}"
	run_load healthy "${load[@]}" --warmup "${PEAK_WARMUP:-45}s"
	signal_node KILL 3
	run_admin node remove node-3 >/dev/null
	start=$(get_time)
	start_load impaired "${load[@]}" --duration 0 --warmup 0
	wait_for_moves
	seconds=$(get_elapsed_seconds "$start")
	kill -INT "$load_pid"
	wait_for_load "$load_pid"
	echo "redundant after $seconds s, p99 $(compute_ratio impaired healthy .total.p99_ms)x;" \
		"healthy $(format_report healthy); impaired $(format_report impaired)"
}

case_head() { measure_load 5 "${small[@]}" --workload head; }
case_delete() { measure_load 5 "${small[@]}" --workload delete --distribution sequential --duration 0 --warmup 0 --operations "${KEYS:-100000}"; }
case_delete-objects() { measure_load 5 "${small[@]}" --workload delete-objects --connections 64 --distribution uniform --duration 0 --warmup 0 --operations $((${KEYS:-100000} / 20)); }
case_copy() { measure_load 5 "${small[@]}" --workload copy; }
case_copy-large() { measure_load 14 "${large_writes[@]}" --workload copy; }
case_list-delimiter() { measure_load 5 "${small[@]}" --workload list-delimiter --connections 64; }
case_complete-10000-parts() {
	start_cluster 14
	run_load result "${multipart[@]}" --cold-share 1 --part-size 5MiB --size 50000MiB --connections 1 --operations 1
	query_report result '[.operations[] | "\(.operation) p50 \(.p50_ms | tenths) ms"] | join(", ")'
}
case_signed() { measure_load 5 "${small[@]}" --workload mix --payload sha256; }
case_signed-large() { measure_load 14 "${large_writes[@]}" --workload put --payload sha256; }
case_chunked() { measure_load 5 "${small[@]}" --workload mix --payload chunked; }
case_chunked-large() { measure_load 14 "${large_writes[@]}" --workload put --payload chunked; }
case_write-heavy() { measure_load 14 "${archive[@]}" --workload get=1,put=3; }

# measure_https BENCH_FLAG...
measure_https() {
	local index
	start_cluster 5
	openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1 \
		-keyout "$case_directory/key.pem" -out "$case_directory/certificate.pem" 2>/dev/null
	for index in 0 1 2 3 4; do
		restart_node "$index" env "RINGSTORE_TLS_CERTIFICATE=$case_directory/certificate.pem" "RINGSTORE_TLS_KEY=$case_directory/key.pem"
	done
	run_load result --endpoint "$(query_cluster '.endpoints | map("https://" + .) | join(",")')" --ca-file "$case_directory/certificate.pem" "$@"
	format_report result
}
case_https() { measure_https "${small[@]}" --workload mix; }
case_https-large() { measure_https "${large[@]}" --workload get; }

case_uncached-reads() {
	local reads=("${archive[@]}" --workload get --distribution uniform --duration 0 --warmup 0 --state "$case_directory/state")
	start_cluster 14
	run_load preload "${reads[@]}" --operations 1
	stop_cluster
	start_cluster 14
	sync --file-system "$case_directory"
	find "$case_directory/cluster/data" -type f -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true
	run_load result "${reads[@]}" --operations $((${KEYS:-100000} / 2))
	format_report result
}

# Short retentions make the overwrites free space, so that garbage collection and compaction run.
case_churn() {
	start_cluster 14 --set trash-retention=10s --set tombstone-retention=1m
	run_load result "${archive[@]}" --duration "${CHURN_DURATION:-600}s" --verify
	echo "$(format_report result); ops/s by tenth of the run" \
		"$(query_report result '.timeline[1:-1] | map(.successes) | [_nwise(length / 10 | ceil) | add / length | round] | join(" ")');" \
		"$(du --summarize --block-size=1M "$case_directory/cluster/data" 2>/dev/null | cut -f 1) MiB on disk"
}

run_cases clean_up "$@"
