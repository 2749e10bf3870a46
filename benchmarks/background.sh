# shellcheck shell=bash disable=SC2154 # run_cases sets case_directory, and start_seeded_cluster sets dense_load.
# The cases of run.sh that measure what background work costs the clients. docs/background-work.md has their results.

format_latency() { query_report "$1" '.total | "p50/p99 \(.p50_ms | tenths)/\(.p99_ms | tenths) ms, errors \(.live_errors)"'; }

# format_slowdown compares the reports "impaired" and "healthy".
format_slowdown() {
	echo "p99 $(compute_ratio impaired healthy .total.p99_ms)x; healthy $(format_latency healthy); impaired $(format_latency impaired)"
}

# sum_node_metric PATTERN
sum_node_metric() {
	query_cluster '.processes[] | select(.role == "node") | "http://\(.metrics_address)/metrics"' | { xargs curl --silent || true; } |
		awk -v pattern="^ringstore_$1" '$1 ~ pattern { sum += $2 } END { printf "%.0f\n", sum }'
}

# The removals are paused, so that the healthy load has no background work.
case_dense-repair() {
	local start seconds
	start_seeded_cluster
	run_admin removals pause >/dev/null
	run_load healthy "${dense_load[@]}" --warmup 3s --duration "${DURATION:-6}s"
	signal_node KILL 3
	start_load impaired "${dense_load[@]}" --duration 0 --warmup 1s --endpoint "$(query_cluster '.endpoints | del(.[3]) | join(",")')"
	wait_until 60 has_status '.nodes_down == 1'
	start=$(get_time)
	run_admin node remove node-3 >/dev/null
	wait_for_moves
	seconds=$(get_elapsed_seconds "$start")
	kill -INT "$load_pid"
	wait_for_load "$load_pid"
	echo "redundant after $seconds s, $(format_slowdown)"
}

case_collection-backlog() {
	local keys=${KEYS:-100000} load
	load=(--workload put --connections 256 --cold-share 0.3 --keys "$keys" --size 1KiB --no-preload --state "$case_directory/state" --warmup 0)
	start_cluster 14 --partitions 128
	run_admin removals pause >/dev/null
	run_load fill "${load[@]}" --distribution sequential --duration 0 --operations "$keys"
	run_load paused "${load[@]}" --distribution uniform --duration "${DURATION:-15}s"
	run_admin settings set checkpoint-interval=2s trash-retention=24s >/dev/null
	run_admin removals resume >/dev/null
	run_load collecting "${load[@]}" --distribution uniform --seed 5 --warmup 3s --duration "${DURATION:-15}s"
	echo "PUTs $(compute_ratio collecting paused .total.ops_per_s)x, $(sum_node_metric fence_actions_total) copies trashed or freed;" \
		"paused $(format_report paused); collecting $(format_report collecting)"
}

# The load has its own keys, which the rule does not match.
case_mass-expiry() {
	local load
	TENANTS=1 start_seeded_cluster
	load=("${dense_load[@]}" --dataset '' --slice -1 --tenants-file "$case_directory/tenant" --keys 10000 --cold-share 0.3)
	run_admin tenant create live >"$case_directory/tenant"
	run_admin breaker reset seed-0 --allow 100000000 >/dev/null
	run_load healthy "${load[@]}" --warmup 3s --duration "${DURATION:-8}s"
	put_expiry_rule first
	run_load impaired "${load[@]}" --no-preload --warmup 5s --duration "${DURATION:-8}s"
	echo "$(sum_node_metric 'fence_actions_total.*expire-version') objects expired, $(format_slowdown)"
}
