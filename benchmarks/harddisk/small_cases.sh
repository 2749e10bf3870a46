# shellcheck shell=bash
# The cases with small objects on a healthy cluster.
# shellcheck disable=SC2154

: "${KEY_COUNT:=100000}" "${OBJECT_SIZE:=4KiB-64KiB}" "${COLD_SHARE:=0.3}" "${DISTRIBUTION:=uniform}" "${RATES:=40}"

# preload_small_objects sets small_key_flags, with which a load uses these objects.
preload_small_objects() {
	create_cluster
	small_key_flags=(--state "$case_directory/small.state" --keys "$KEY_COUNT" --cold-share "$COLD_SHARE" --size "$OBJECT_SIZE"
		--distribution "$DISTRIBUTION")
	[[ -f $case_directory/small.state ]] || run_bench "${small_key_flags[@]}" --workload get --operations 1 --connections 256 >/dev/null
}

case_mix() {
	local rate
	preload_small_objects
	for rate in $RATES; do
		restart_uncached
		measure_bench "mix-$rate" "${small_key_flags[@]}" --workload mix --rate $((rate * disk_count)) --connections $((20 * disk_count)) \
			--duration "${DURATION}s" --seed "$rate"
	done
}

case_peak() {
	preload_small_objects
	restart_uncached
	measure_bench peak "${small_key_flags[@]}" --workload mix --connections $((16 * disk_count)) --duration 5s
}

case_operations() {
	local operation seed=1
	preload_small_objects
	for operation in get put delete; do
		restart_uncached
		measure_bench "$operation" "${small_key_flags[@]}" --workload "$operation" --rate $((10 * disk_count)) \
			--connections $((20 * disk_count)) --duration "${DURATION}s" --seed $((++seed))
	done
}

case_idle() {
	local before
	preload_small_objects
	restart_uncached
	before=$(read_counters)
	sleep "$DURATION"
	compute_disk_costs "$before" "$disk_count"
}
