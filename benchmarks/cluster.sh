# shellcheck shell=bash
# Starts, loads and disturbs one local cluster.

fail() {
	echo "$*" >&2
	exit 1
}

# wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
	local deadline=$((SECONDS + $1))
	shift
	until "$@"; do
		((SECONDS < deadline)) || fail "timeout while waiting for: $*"
		sleep 0.1
	done
}

get_time() { date +%s.%N; }

query_cluster() { jq --raw-output "$@" "$case_directory/cluster/cluster.json"; }

get_process_field() { query_cluster ".processes[] | select(.name == \"$1\") | .$2"; }

is_cluster_ready() {
	kill -0 "$dev_pid" || fail "ringstore dev has exited: $(cat "$case_directory/dev.log")"
	[[ -f $case_directory/cluster/cluster.json ]]
}

# start_cluster NODES [DEV_FLAG]... also resumes a stopped cluster.
start_cluster() {
	local extra_flags
	read -ra extra_flags <<<"${DEV_FLAGS:-}"
	"$ringstore" dev --data-dir "$case_directory/cluster" --base-port "${BASE_PORT:-9000}" --nodes "$@" "${extra_flags[@]}" >"$case_directory/dev.log" 2>&1 &
	dev_pid=$!
	wait_until 120 is_cluster_ready
}

stop_cluster() {
	kill "$dev_pid"
	wait "$dev_pid"
}

# clean_up ends the jobs of this shell. ringstore dev ends the servers, also paused and restarted ones.
clean_up() {
	local pid
	for pid in $(jobs -pr); do kill "$pid" || true; done
	wait
	rm -rf "$case_directory"
}

run_admin() { "$ringstore" --config "$(query_cluster .admin_config)" --json "$@"; }

# has_status JQ_CONDITION
has_status() { run_admin status | jq --exit-status "$1" >/dev/null; }

# Unlike status, ring progress does not wait up to a second for heartbeats.
have_moves_ended() { run_admin ring progress | jq --exit-status .done >/dev/null; }

wait_for_moves() { wait_until 900 have_moves_ended; }

# signal_node SIGNAL INDEX also signals the node's daemon.
signal_node() { kill "-$1" "$(get_process_field "node-$2" pid)" "$(get_process_field "daemon-$2" pid)"; }

has_exited() { ! kill -0 "$1" 2>/dev/null; }

is_node_ready() { curl --silent --fail --output /dev/null "http://$(get_process_field "node-$1" metrics_address)/-/ready"; }

# restart_node INDEX WRAPPER... runs the node's command as the arguments of WRAPPER, which must keep its pid.
restart_node() {
	local index=$1 command pid
	shift
	mapfile -t command < <(get_process_field "node-$index" 'command[]')
	pid=$(get_process_field "node-$index" pid)
	kill "$pid"
	wait_until 60 has_exited "$pid"
	"$@" "${command[@]}" >>"$(get_process_field "node-$index" log)" 2>&1 &
	query_cluster "(.processes[] | select(.name == \"node-$index\") | .pid) = $!" >"$case_directory/cluster.json"
	mv "$case_directory/cluster.json" "$case_directory/cluster/cluster.json"
	wait_until 120 is_node_ready "$index"
}

# start_load REPORT_NAME BENCH_FLAG... sets load_pid.
start_load() {
	local report=$case_directory/$1.json extra_flags
	shift
	read -ra extra_flags <<<"${BENCH_FLAGS:-}"
	"$ringstore" bench --cluster "$case_directory/cluster/cluster.json" --json --duration "${DURATION:-20}s" --warmup 2s \
		"${extra_flags[@]}" "$@" >"$report" 2>>"$case_directory/bench.log" &
	load_pid=$!
}

# wait_for_load PID fails after a wrong answer.
wait_for_load() { wait "$1" || fail "ringstore bench has failed: $(tail -n 5 "$case_directory/bench.log")"; }

run_load() {
	start_load "$@"
	wait_for_load "$load_pid"
}

# query_report REPORT_NAME JQ_FILTER
query_report() { jq --raw-output "def tenths: . * 10 | round / 10; $2" "$case_directory/$1.json"; }

# format_report REPORT_NAME gives the percentiles of the slowest operation and policy.
format_report() {
	query_report "$1" '"\(.total.ops_per_s | round) ops/s \(.total.mib_per_s | round) MiB/s"
		+ " p50/p99/p99.9 \([.operations | (map(.p50_ms), map(.p99_ms), map(.p999_ms)) | max | tenths] | join("/")) ms"
		+ if .small_operations then " small p99 \(.small_operations | map(.p99_ms) | max | tenths) ms" else "" end
		+ " cpu \(.server_cpu.us_per_op | round) us/op errors \(.total.live_errors)"
		+ if .no_op_probe then " no-op p50/p99 \(.no_op_probe | "\(.p50_ms | tenths)/\(.p99_ms | tenths)") ms" else "" end
		+ if .unsent > 0 then " unsent \(.unsent)" else "" end'
}

# compute_ratio NUMERATOR_REPORT DENOMINATOR_REPORT JQ_FILTER
compute_ratio() { query_report "$1" "($3) / $(query_report "$2" "$3") * 100 | round / 100"; }

get_elapsed_seconds() { jq --null-input "($(get_time) - $1) * 10 | round / 10"; }

# run_cases CLEAN_UP_FUNCTION CASE... calls case_CASE for each, with ringstore and case_directory set.
run_cases() {
	local names name sequence
	clean_up_function=$1
	shift
	if (($# == 0)); then
		fail "usage: $0 CASE...; the cases are: $(compgen -A function case_ | cut -d _ -f 2 | xargs)"
	fi
	read -ra names <<<"${*//+/ }"
	for name in "${names[@]}"; do
		declare -F "case_$name" >/dev/null || fail "unknown case=$name; run $0 without arguments for the list"
	done

	work_directory=$(mktemp --directory)
	case_directory=$work_directory/case
	trap 'rm -rf "$work_directory"' EXIT
	ulimit -n "$(ulimit -Hn)"
	ringstore=${RINGSTORE:-$work_directory/ringstore}
	[[ -n ${RINGSTORE:-} ]] || CGO_ENABLED=0 go build -o "$ringstore" ./cmd/ringstore
	for sequence in "$@"; do
		(
			mkdir "$case_directory"
			trap '"$clean_up_function"' EXIT
			for name in ${sequence//+/ }; do
				printf '%s: ' "$name"
				"case_$name"
			done
		)
	done
}
