# shellcheck shell=bash
# shellcheck disable=SC2016,SC2154 # awk expands its own fields, and run_cases sets case_directory.
# The start, idle cost, barrier and crash recovery of a cluster with many devices.

list_role_pids() { query_cluster ".processes[] | select(.role == \"$1\") | .pid"; }

# sum_cpu_ticks ROLE
sum_cpu_ticks() { list_role_pids "$1" | sed 's|.*|/proc/&/stat|' | xargs awk '{ sum += $14 + $15 } END { print sum }'; }

# get_mean_status ROLE FIELD DIVISOR averages a field of /proc/PID/status.
get_mean_status() {
	list_role_pids "$1" | sed 's|.*|/proc/&/status|' | xargs awk "/^$2:/ { sum += \$2; count++ } END { printf \"%.0f\", sum / count / $3 }"
}

is_healthy() { has_status '.health == "ok"' 2>/dev/null; }

# measure_idle_cost prints the mean of each role over IDLE_SECONDS.
measure_idle_cost() {
	local role seconds=${IDLE_SECONDS:-60} roles=(node daemon controller)
	local -A ticks
	for role in "${roles[@]}"; do ticks[$role]=$(sum_cpu_ticks "$role"); done
	sleep "$seconds"
	for role in "${roles[@]}"; do ticks[$role]=$(($(sum_cpu_ticks "$role") - ticks[$role])); done
	for role in "${roles[@]}"; do
		printf '%s %s%% of a core, %s MiB, %s threads; ' "$role" \
			"$(jq --null-input "${ticks[$role]} / $(getconf CLK_TCK) / $seconds / $(list_role_pids "$role" | wc -l) * 10000 | round / 100")" \
			"$(get_mean_status "$role" RssAnon 1024)" "$(get_mean_status "$role" Threads 1)"
	done
}

# measure_revocations prints the seconds that each of three revocations takes.
measure_revocations() {
	local key start
	for _ in 1 2 3; do
		key=$(run_admin key create dev | jq --raw-output .access_key)
		start=$(get_time)
		run_admin key revoke "$key" >/dev/null || printf 'failed after '
		printf '%s ' "$(jq --null-input "($(get_time) - $start) * 100 | round / 100")"
	done
}

case_many-devices() {
	local start pids pid key_count=${KEYS:-20000} shape=("${NODES:-240}" --devices "${DEVICES:-24}" --partitions "${PARTITIONS:-65536}")
	start=$(get_time)
	START_TIMEOUT=600 start_cluster "${shape[@]}"
	wait_until 600 is_healthy
	printf 'ok %s s after the start; ' "$(get_elapsed_seconds "$start")"
	run_load put --workload put --distribution sequential --duration 0 --warmup 0 --size 4KiB --cold-share 0.3 --keys "$key_count" \
		--operations "$key_count"
	sleep "${SETTLE_SECONDS:-60}"
	printf 'idle: %srevocations %ss; ' "$(measure_idle_cost)" "$(measure_revocations)"

	mapfile -t pids < <(query_cluster '.processes[].pid')
	kill -KILL "${pids[@]}"
	for pid in "${pids[@]}"; do wait_until 60 has_exited "$pid"; done
	# The stop of ringstore dev erases what the nodes keep in the host's memory, so it is killed too.
	kill -KILL "$dev_pid"
	wait "$dev_pid" 2>/dev/null || true
	rm "$case_directory/cluster/cluster.json"
	start=$(get_time)
	START_TIMEOUT=600 start_cluster "${shape[@]}"
	wait_until 600 is_healthy
	printf 'ok %s s after a crash of every process; ' "$(get_elapsed_seconds "$start")"
	sleep "${SETTLE_SECONDS:-60}"
	printf 'revocations %ss; ' "$(measure_revocations)"
	echo "$(du --summarize --block-size=1M "$case_directory/cluster/data" | cut -f 1) MiB on disk"
}
