# shellcheck shell=bash disable=SC2154 # run_cases sets ringstore and case_directory.
# The cases of run.sh that measure the CPU time of removal. docs/removals.md has their results.

# count_actions ACTION REASON
count_actions() {
	query_cluster '.processes[] | select(.role == "node") | "http://\(.metrics_address)/metrics"' | xargs curl --silent |
		awk -v name="ringstore_fence_actions_total{action=\"$1\",reason=\"$2\"}" '$1 == name { sum += $2 } END { printf "%.0f\n", sum }'
}

# has_actions ACTION REASON COUNT polls once a second, because the nodes pay for each poll.
has_actions() {
	sleep 1
	(($(count_actions "$1" "$2") >= $3))
}

# read_cpu_microseconds prints the CPU time of all nodes, daemons and controllers.
# shellcheck disable=SC2016 # awk expands these.
read_cpu_microseconds() {
	query_cluster '.processes[] | "/proc/\(.pid)/stat"' |
		xargs awk -v rate="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%.0f\n", sum * 1e6 / rate }'
}

# start_stages measures the CPU time of the idle, polled cluster, which finish_stage subtracts.
start_stages() {
	local cpu time
	cpu=$(read_cpu_microseconds) time=$(get_time)
	for _ in 1 2 3 4; do has_actions removed garbage-blob 0; done
	stage_cpu=$(read_cpu_microseconds) stage_time=$(get_time) total_cost=0
	idle_rate=$(jq --null-input "($stage_cpu - $cpu) / ($stage_time - $time)")
}

# finish_stage LABEL OBJECT_COUNT ACTION REASON COUNT waits for COUNT actions, and prints the CPU time per object since the last stage.
finish_stage() {
	local cpu time cost
	wait_until 900 has_actions "${@:3}"
	cpu=$(read_cpu_microseconds) time=$(get_time)
	cost=$(jq --null-input "($cpu - $stage_cpu - $idle_rate * ($time - $stage_time)) / $2 | round")
	printf '%s %s us in %s s, ' "$1" "$cost" "$(get_elapsed_seconds "$stage_time")"
	stage_cpu=$cpu stage_time=$time total_cost=$((total_cost + cost))
}

# request_seeded PATH CURL_ARGUMENT... sends an S3 request as the first seeded tenant.
request_seeded() {
	curl --silent --show-error --fail --aws-sigv4 "aws:amz:$(query_cluster .region):s3" --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
		--user "$(jq --raw-output '.tenants[0] | "\(.access_key):\(.secret_key)"' "$case_directory/bundle/dataset.json")" "${@:2}" \
		"http://$(query_cluster '.endpoints[0]')/$1"
}

# put_expiry_rule RULE_ID expires all seeded objects. A new RULE_ID starts a scan at once.
put_expiry_rule() {
	local bucket rule="<Rule><ID>$1</ID><Status>Enabled</Status><Filter/><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule>"
	local document="<LifecycleConfiguration>$rule</LifecycleConfiguration>"
	for bucket in $(request_seeded '' | grep --only-matching --perl-regexp '(?<=<Name>)[^<]+'); do
		request_seeded "$bucket?lifecycle=" --request PUT --data-binary "$document" \
			--header "Content-MD5: $(printf %s "$document" | openssl md5 -binary | base64)"
	done
}

# start_removal_cluster sets object_count, and copy_count to 99% of their copies. No sweep begins within 10 checkpoint intervals.
start_removal_cluster() {
	object_count=${OBJECTS:-200000}
	copy_count=$(jq --null-input "$object_count * (3 + 9 * ${COLD_SHARE:-0.3}) * 0.99 | floor")
	OBJECTS=$object_count TENANTS=1 PARTITIONS=${PARTITIONS:-32} INIT_FLAGS="--set checkpoint-interval=10s ${INIT_FLAGS:-}" start_seeded_cluster
	sleep "${SETTLE_SECONDS:-8}"
}

case_expiry() {
	start_removal_cluster
	run_admin breaker reset seed-0 --allow "$object_count" >/dev/null
	start_stages
	put_expiry_rule first
	finish_stage expiry "$object_count" trashed expire-version "$object_count"
	run_admin settings set trash-retention=1s >/dev/null
	sleep 2
	put_expiry_rule second
	finish_stage empty-trash "$object_count" removed empty-trash "$object_count"
	finish_stage blobs "$object_count" removed garbage-blob "$copy_count"
	echo "total $total_cost us per expired object"
}

case_replacement() {
	start_removal_cluster
	run_admin removals pause >/dev/null
	run_load put --dataset "$case_directory/bundle/dataset.json" --slice 0 --state "$case_directory/state" --workload put --size 64 \
		--distribution sequential --operations "$object_count" --duration 0 --warmup 0 --connections 256
	sleep "${SETTLE_SECONDS:-25}"
	start_stages
	run_admin removals resume >/dev/null
	finish_stage trashing "$object_count" trashed garbage-blob "$copy_count"
	run_admin settings set trash-retention=1s >/dev/null
	finish_stage freeing "$object_count" removed garbage-blob "$copy_count"
	echo "total $total_cost us per replaced object"
}
