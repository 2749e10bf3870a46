# shellcheck shell=bash
# The mix with other keys and with a dead node, and the background jobs that visit all blobs.
# shellcheck disable=SC2154

: "${AUDIT_PERIOD:=1m}"

case_mix-zipf() { DISTRIBUTION=zipf case_mix; }

# The load ends before the dead node is rebuilt.
case_mix-degraded() {
	preload_small_objects
	restart_uncached
	stop_processes "daemon-$((NODE_COUNT - 1))" KILL
	stop_processes "node-$((NODE_COUNT - 1))"
	NODE_COUNT=$((NODE_COUNT - 1)) measure_bench mix-degraded "${small_key_flags[@]}" --workload mix --rate $((40 * disk_count)) \
		--connections $((20 * disk_count)) --duration "${DURATION}s" --seed 7
}

is_audited() { "$ringstore" status --json | jq -e '[.. | .audited_at_ms? // empty | select(. > 0)] | length >= '"$disk_count" >/dev/null; }

# measure_audit LABEL PRELOAD_COMMAND... measures the first pass of every device.
measure_audit() {
	local before index other_roles=replicator,reconstructor,expirer,purger
	RINGSTORE_ROLES=$other_roles "${@:2}" >/dev/null
	RINGSTORE_ROLES=$other_roles restart_uncached
	stop_processes 'daemon-*'
	"$ringstore" settings set "audit-period=$AUDIT_PERIOD" >/dev/null
	before=$(read_counters)
	for index in $node_indexes; do RINGSTORE_ROLES=auditor start_daemon "$index"; done
	wait_until 600 is_audited
	compute_disk_costs "$before" "$disk_count" |
		jq -c --arg name "$1" '{$name, mb_per_busy_s: (.read_kib * 1.024 / .busy_ms | round), per_disk: .}'
}

preload_masters() {
	create_cluster
	run_bench --keys 64 --operations 64 --size 32MiB --cold-share 0.8 --workload put --distribution sequential --connections 4
}

case_audit-small() { measure_audit audit-small preload_small_objects; }
case_audit-large() { measure_audit audit-large preload_masters; }
