# shellcheck shell=bash
# The cases with objects of 32 MiB, and the start of a full disk.
# shellcheck disable=SC2154

: "${LARGE_KEY_COUNT:=60}" "${LARGE_MB_PER_DISK:=20}" "${BLOB_COUNT:=13000000}"

# get_large_rate DIVISOR prints the objects per second that give each disk LARGE_MB_PER_DISK/DIVISOR MB/s of client bytes.
get_large_rate() { jq -n "$LARGE_MB_PER_DISK * $disk_count / 33.554 / $1"; }

# measure_large_objects NAME UPLOAD_OPERATION COLD_SHARE uploads each key once, and reads it once from empty caches.
# Hot objects take twice the space and the writes, so they get half the keys and half the upload rate.
measure_large_objects() {
	local key_count=$((LARGE_KEY_COUNT / (2 - $3)))
	local flags=(--state "$case_directory/$1.state" --keys "$key_count" --operations "$key_count" --cold-share "$3" --size 32MiB
		--distribution sequential --connections 28)
	create_cluster
	restart_uncached
	# A device creates a container after each start, but otherwise only once in 3.75 GiB.
	run_bench --workload put --keys 8 --operations 8 --cold-share 1 --size 4MiB --connections 1 >/dev/null
	measure_bench "$1-$2" "${flags[@]}" --workload "$2" --rate "$(get_large_rate $((2 - $3)))"
	restart_uncached
	measure_bench "$1-get" "${flags[@]}" --workload get --rate "$(get_large_rate 1)"
	restart_uncached
	# The gateways learn the latency of the disks, or they would hedge the first reads.
	run_bench "${flags[@]}" --no-preload --workload range --operations 300 --rate 100 --seed 2 >/dev/null
	measure_bench "$1-range" "${flags[@]}" --workload range --operations $((20 * key_count)) --rate $((20 * disk_count))
}

case_large_cold() { measure_large_objects cold put 1; }

case_large_hot() { measure_large_objects hot put 0; }

case_large_parts() { measure_large_objects parts multipart 1; }

# measure_streams LABEL OPERATION STREAM_COUNT prints the rate of each of the concurrent streams of cold objects of 64 MiB.
measure_streams() {
	local before report
	before=$(read_counters)
	report=$(run_bench --no-preload --fail-on-error --state "$case_directory/streams-$1-$3.state" --keys $((4 * $3)) --operations $((4 * $3)) \
		--cold-share 1 --size 64MiB --distribution sequential --workload "$2" --connections "$3")
	jq -c --arg name "$1-$2" --argjson stream_count "$3" --argjson per_32_mib "$(compute_disk_costs "$before" $((8 * $3)))" \
		'{$name, $stream_count, mib_per_s_per_stream: (.total.mib_per_s / $stream_count | round), busy_ms_per_32_mib: $per_32_mib.busy_ms}' <<<"$report"
}

# One stream, alone and beside another. Without the delay of the disks, the processors limit it.
case_streams() {
	create_cluster
	restart_uncached
	run_bench --workload put --keys 8 --operations 8 --cold-share 1 --size 4MiB --connections 1 >/dev/null
	set_delay 0
	measure_streams no-delay multipart 2
	set_delay 1
	measure_streams parts multipart 1
	measure_streams parts multipart 2
	measure_streams whole put 1
	measure_streams whole put 2
	restart_uncached
	measure_streams whole get 1
	measure_streams parts get 2
}

# Small reads at 20 per second and disk, beside uploads and then beside downloads of cold masters.
case_beside_masters() {
	local operation load_pid
	local flags=(--state "$case_directory/masters.state" --keys "$LARGE_KEY_COUNT" --operations "$LARGE_KEY_COUNT" --cold-share 1
		--size 32MiB --distribution sequential --connections 28 --rate "$(get_large_rate 1)" --fail-on-error)
	preload_small_objects
	for operation in put get; do
		restart_uncached
		run_bench "${flags[@]}" --no-preload --workload "$operation" >"$case_directory/masters.json" &
		load_pid=$!
		measure_bench "small-get-beside-$operation" "${small_key_flags[@]}" --workload get --rate $((20 * disk_count)) \
			--connections $((20 * disk_count)) --duration "$(jq -n "$LARGE_KEY_COUNT / $(get_large_rate 1) | floor")s" | jq -c 'del(.per_operation)'
		wait "$load_pid"
		jq -c "{masters_mb_per_s_per_disk: (.total.ops_per_s * 33.554 / $disk_count | round)}" "$case_directory/masters.json"
	done
}

# One device with BLOB_COUNT blobs of 1 MiB opens from empty caches.
case_full_start() {
	local before
	local command=("$case_directory/storage.test" -test.run '^$' -test.timeout 0 -full-directory "$case_directory/disks/0"
		-full-index-directory "$case_directory/index")
	disk_indexes=0 disk_count=1 create_disks
	go test -c -o "$case_directory/storage.test" ./internal/storage
	"${command[@]}" -test.bench FullDevice/fill -test.benchtime "${BLOB_COUNT}x" >/dev/null
	umount "$case_directory/disks/0"
	mount_disk 0
	set_delay 1
	before=$(read_counters)
	"${command[@]}" -test.bench FullDevice/open -test.benchtime 1x | grep FullDevice/open-
	compute_disk_costs "$before" 1
}
