# shellcheck shell=bash
# Lifecycle transitions of replicated objects of 32 MiB.
# shellcheck disable=SC2154

: "${TRANSITION_KEY_COUNT:=56}" "${TRANSITION_UPLOAD:=put}"
transition_byte_count=$((TRANSITION_KEY_COUNT << 25))

# preload_hot_masters sets master_flags, with which a load uses these objects.
preload_hot_masters() {
	create_cluster
	master_flags=(--state "$case_directory/hot-masters.state" --bucket masters --keys "$TRANSITION_KEY_COUNT"
		--operations "$TRANSITION_KEY_COUNT" --size 32MiB --distribution sequential)
	run_bench "${master_flags[@]}" --workload "$TRANSITION_UPLOAD" --connections 4 >/dev/null
}

put_transition_rule() {
	local rule='<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Transition><Date>2020-01-01T00:00:00Z</Date>
		<StorageClass>GLACIER_IR</StorageClass></Transition></Rule></LifecycleConfiguration>'
	curl --silent --show-error --fail-with-body --request PUT --aws-sigv4 aws:amz:us-east-1:s3 --data-binary "$rule" \
		--user "$(jq -r '.access_key + ":" + .secret_key' "$case_directory/tenant.json")" \
		--header "x-amz-content-sha256: $(printf %s "$rule" | sha256sum | cut -d ' ' -f 1)" \
		--header "Content-MD5: $(printf %s "$rule" | openssl md5 -binary | base64)" "http://127.0.0.1:$((BASE_PORT + 10))/masters?lifecycle="
}

count_transitioned_bytes() { "$ringstore" usage --json | jq '[.buckets[].cold_class_bytes] | add'; }

have_transitions_ended() { (($(count_transitioned_bytes) == transition_byte_count)); }

have_transitions_started() { "$ringstore" status --json | jq -e '.statistics.transitions | [.[]] | max > 0' >/dev/null; }

# The daemons start with the rule in place, so the time includes no idle poll. The costs are per MB of objects.
case_transition() {
	local before started_at index
	preload_hot_masters
	restart_uncached
	# A device creates a container after each start, but otherwise only once in 3.75 GiB.
	run_bench --workload put --keys 8 --operations 8 --cold-share 1 --size 4MiB --connections 1 >/dev/null
	stop_processes 'daemon-*'
	put_transition_rule
	sleep 11 # The nodes count as busy until their samples of the request rate have expired.
	before=$(read_counters) started_at=$(get_time)
	for index in $node_indexes; do start_daemon "$index"; done
	wait_until 300 have_transitions_ended
	compute_disk_costs "$before" $((transition_byte_count / 1000000)) | jq -c --argjson seconds "$(get_elapsed_seconds "$started_at")" \
		"{name: \"transition\", \$seconds, mb_per_s_per_disk: ($transition_byte_count / 1e6 / \$seconds / $disk_count | round), per_mb: .}"
	restart_uncached
	measure_bench transitioned-get "${master_flags[@]}" --workload get --connections 28 --rate "$(get_large_rate 1)"
}

# The mix of small objects, alone and then beside transitions. If these end before the load, raise TRANSITION_KEY_COUNT.
case_transition-busy() {
	local rate=${RATES%% *}
	local flags=(--workload mix --rate $((rate * disk_count)) --connections $((20 * disk_count)) --duration "${DURATION}s" --seed 1)
	preload_small_objects
	preload_hot_masters
	restart_uncached
	measure_bench mix-alone "${small_key_flags[@]}" "${flags[@]}"
	restart_uncached
	put_transition_rule
	wait_until 60 have_transitions_started
	measure_bench mix-beside-transitions "${small_key_flags[@]}" "${flags[@]}"
	jq -nc "{transitioned_percent: (100 * $(count_transitioned_bytes) / $transition_byte_count | round)}"
}
