# shellcheck shell=bash
# The cases of run.sh that measure the listing index. docs/listing.md has their results.
# shellcheck disable=SC2154

# request_pages WRITE_OUT OUTPUT QUERY... sends ListObjectsV2 requests over one connection.
request_pages() {
	local endpoint query
	endpoint=$(query_cluster '.endpoints[0]')
	for query in "${@:3}"; do printf 'url = "%s/listing?%s"\noutput = %s\n' "$endpoint" "$query" "$2"; done |
		curl --silent --show-error --fail --fail-early --config - --write-out "$1" --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
			--aws-sigv4 "aws:amz:$(query_cluster .region):s3" --user "$(query_cluster '"\(.access_key):\(.secret_key)"')"
}

# measure_pages LABEL QUERY...
measure_pages() {
	request_pages '%{time_total}\n' /dev/null "${@:2}" |
		jq --slurp --join-output --arg name "$1" 'sort | [.[length * (0.5, 0.99) | floor] * 10000 | round / 10] | "\($name) p50/p99 \(join("/")) ms; "'
}

# verify_listing writes the report "listing", and prints the time until every page has been exact.
verify_listing() {
	"$ringstore" bench verify-listing --cluster "$case_directory/cluster/cluster.json" --state "$case_directory/state" --json \
		--connections 8 --retry-timeout 60s >"$case_directory/listing.json" 2>>"$case_directory/bench.log" ||
		fail "the listing is wrong: $(tail -n 5 "$case_directory/bench.log")"
	query_report listing '"exact after \(.total.successes / .total.ops_per_s | tenths) s with \(.stale_listings // 0) stale pages"'
}

# start_sequence sets key_count and the flags of its load in sequence_flags, and starts 5 nodes.
start_sequence() {
	key_count=${KEYS:-3000000}
	sequence_flags=(--state "$case_directory/state" --bucket listing --distribution sequential --keys "$key_count" --size 64 --connections 512 --duration 0 --warmup 0)
	start_cluster "${NODES:-5}"
	start_load put "${sequence_flags[@]}" --workload put --operations "$key_count"
}

case_listing-load() {
	start_sequence
	wait_for_load "$load_pid"
	printf 'put %s; ' "$(format_report put)"
	verify_listing
}

# One node is paused and two are killed, for 10 s each. The load ends when the last of them starts.
case_listing-faults() {
	local index command
	start_sequence
	sleep 10
	signal_node STOP 0
	sleep 10
	signal_node CONT 0
	for index in 1 2; do
		sleep 5
		mapfile -t command < <(get_process_field "node-$index" 'command[]')
		kill -KILL "$(get_process_field "node-$index" pid)"
		sleep 10
		"${command[@]}" >>"$(get_process_field "node-$index" log)" 2>&1 &
	done
	kill -INT "$load_pid" || fail "the load of KEYS=$key_count objects has ended before the faults"
	wait_for_load "$load_pid"
	printf '%s objects, put %s; ' "$(query_report put .total.successes)" "$(format_report put)"
	verify_listing
}

# It follows listing-load, and deletes the first half of its objects.
case_listing-pages() {
	local markers prefix
	((${key_count:-0} >= 150000)) || fail "listing-pages must follow listing-load with KEYS of at least 150000; key_count=${key_count:-0}"
	prefix=$(request_pages '' - 'list-type=2&max-keys=1' | sed --quiet 's|.*<Key>\(.*/hot/\).*</Key>.*|\1|; T; s|/|%2F|gp')
	mapfile -t markers < <(shuf --input-range "0-$((key_count / 100 - 1000))" --head-count 500 | xargs printf "start-after=${prefix//%/%%}%07d\n")
	measure_pages keys "${markers[@]/#/list-type=2\&}"
	measure_pages 'common prefixes' "${markers[@]/#/delimiter=%2F\&list-type=2\&prefix=$prefix\&}"
	measure_pages 'whole bucket as one prefix' "${markers[@]/*/delimiter=%2F\&list-type=2}"
	run_load delete "${sequence_flags[@]}" --workload delete --no-preload --operations $((key_count / 2))
	measure_pages 'after deletes' "${markers[@]/*/list-type=2}"
	verify_listing
}

# It follows listing-load or listing-faults.
case_listing-rebuild() {
	local start
	start=$(get_time)
	"$ringstore" daemon rebuild-index listing --config "$(get_process_field daemon-0 'command | .[index("--config") + 1]')" >/dev/null
	printf '%s s; ' "$(get_elapsed_seconds "$start")"
	verify_listing
}

# find_busiest_shard_node prints the index of the node that receives the most feed requests in one second.
find_busiest_shard_node() {
	local index
	for _ in before after; do
		for index in $(seq 0 $((${NODES:-5} - 1))); do
			echo "$index $(curl --silent "http://$(get_process_field "node-$index" metrics_address)/metrics" | awk '/^ringstore_rpc_requests_total.*listing.feed/ { print $2 }')"
		done
		sleep 1
	done | awk '{ count[$1] = $2 - count[$1] } END { for (node in count) if (count[node] > highest) { highest = count[node]; busiest = node } print busiest }'
}

# The node of a bucket's only shard is paused during one load and killed during the next.
case_listing-failover() {
	local signal index flags=(--workload put --keys 100000 --size 64 --rate "${RATE:-10000}" --connections 2048 --state "$case_directory/state")
	start_cluster "${NODES:-5}"
	for signal in STOP KILL; do
		start_load put "${flags[@]}"
		sleep 3
		index=$(find_busiest_shard_node)
		signal_node "$signal" "$index"
		wait_for_load "$load_pid"
		[[ $signal == KILL ]] || signal_node CONT "$index"
		printf '%s %s, %s; ' "$signal" "$(format_report put)" \
			"$(query_report put '"max \(.total.max_ms | round) ms, seconds with p99 above 50 ms \([.timeline[] | select(.p99_ms > 50)] | length)"')"
	done
	verify_listing
}
