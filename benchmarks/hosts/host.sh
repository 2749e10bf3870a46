#!/bin/bash
# One step of a run on separate hosts, which share no filesystem. docs/seeding.md lists the steps, and fleet.sh runs them.
#
#   host.sh prepare BUNDLE CONTROLLER_HOST SEED_PLAN_FLAG...   in a checkout; then copy BUNDLE to every host
#   BUNDLE/host.sh STEP WORK_DIRECTORY RESULT_DIRECTORY ARGUMENT...
#
# BASE_PORT, 7010 by default, is the first of a node's 4 ports: RPC, S3, and the metrics of the node and of its daemon.
# CONTROLLER_PORT, 7000 by default, is the first of the controllers' 6. LISTEN_HOST restricts all servers to one address.
set -euo pipefail
shopt -s nullglob

base_port=${BASE_PORT:-7010}
controller_port=${CONTROLLER_PORT:-7000}
controller_ports=("$controller_port" $((controller_port + 2)) $((controller_port + 4)))
listen_host=${LISTEN_HOST:-} metrics_host=${LISTEN_HOST:-127.0.0.1}

fail() {
	echo "$*" >&2
	exit 1
}

# retry TIMEOUT_SECONDS COMMAND... shows only the errors of the last attempt.
retry() {
	local deadline=$((SECONDS + $1))
	shift
	until "$@" 2>"$work_directory/retry.log"; do
		((SECONDS < deadline)) || fail "timeout of: $*: $(tail -n 3 "$work_directory/retry.log")"
		sleep 0.5
	done
}

# prepare_bundle BUNDLE CONTROLLER_HOST SEED_PLAN_FLAG... The bundle holds the cluster's authority, so use it for no real cluster.
prepare_bundle() {
	local bundle=$1 addresses=("${controller_ports[@]/#/$2:}")
	shift 2
	mkdir -p "$(dirname "$bundle")"
	mkdir "$bundle"
	if [[ -n ${RINGSTORE:-} ]]; then cp "$RINGSTORE" "$bundle/ringstore"; else CGO_ENABLED=0 go build -o "$bundle/ringstore" ./cmd/ringstore; fi
	cp "$0" "$(dirname "$0")/sample_host.py" "$bundle"
	"$bundle/ringstore" cluster create --controllers "${addresses[*]}" -o "$bundle/cluster" >/dev/null
	"$bundle/ringstore" seed plan "$@" >"$bundle/dataset.json"
}

record_event() { printf '%s %.200s\n' "$EPOCHREALTIME" "$*" >>"$result_directory/events.txt"; }

run_admin() { "$ringstore" --config "$work_directory/cluster/admin.toml" "$@"; }

# start_process NAME COMMAND...
start_process() {
	local name=$1
	shift
	"$@" </dev/null >>"$work_directory/$name.log" 2>&1 &
	echo $! >"$work_directory/$name.pid"
}

# join_cluster ROLE JOIN_ARGUMENT...
join_cluster() { run_admin token create "$1" | "$ringstore" join "$@" --token-file - >/dev/null; }

# step_create NODE_COUNT CLUSTER_INIT_FLAG... runs on the controllers' host, at the same time as step_seed.
step_create() {
	local id directory
	for id in 1 2 3; do
		directory=$work_directory/cluster
		if ((id > 1)); then
			directory=$work_directory/controller-$id
			retry 60 join_cluster controller "$id" -o "$directory" --data-directory "$directory/data"
		fi
		start_process "controller-$id" "$ringstore" controller --config "$directory/controller.toml" --allow-empty \
			--data-directory "$directory/data" --rpc-address "$listen_host:${controller_ports[id - 1]}"
	done
	timeout 300 "$ringstore" --config "$work_directory/cluster/admin.toml" cluster init --wait-for-nodes "$@" 2>&1 | tail -n 3
	echo "initialized after $SECONDS s"
	run_admin seed buckets "$bundle/dataset.json"
	echo "buckets created after $SECONDS s"
}

# step_seed NAME HOST ZONE joins a node and fills its device. No node may start before all have finished.
step_seed() {
	retry 120 join_cluster node --name "$1" --address "$2:$base_port" --zone "$3" -o "$work_directory/node" \
		--device "$work_directory/disk" --state-directory "$work_directory/state" \
		--rpc-address "$listen_host:$base_port" --s3-address "$listen_host:$((base_port + 1))"
	"$ringstore" seed devices "$bundle/dataset.json" --config "$work_directory/node/node.toml" --wait 5m --json \
		>"$result_directory/seed.json" 2>"$work_directory/seed.log" || fail "$(tail -n 1 "$work_directory/seed.log")"
	echo "$(du -sm "$work_directory/disk" | cut -f 1) MiB after $SECONDS s"
}

# step_limit-memory AVAILABLE_MIB leaves that much to processes and the page cache, by filling a tmpfs. It needs root, and no swap.
# 0 means no limit.
step_limit-memory() {
	local directory=$work_directory/memory excess_mib
	(($1 > 0)) || return 0
	mkdir -p "$directory"
	mountpoint --quiet "$directory" || mount -t tmpfs -o size=100% tmpfs "$directory"
	rm -f "$directory/filler"
	excess_mib=$(($(awk '/^MemAvailable/ { print int($2 / 1024) }' /proc/meminfo) - $1))
	((excess_mib <= 0)) || fallocate --length "${excess_mib}MiB" "$directory/filler"
}

# step_start NODE_FLAG... starts the node and its daemon.
step_start() {
	start_process node "$ringstore" node --config "$work_directory/node/node.toml" --metrics-address "$metrics_host:$((base_port + 2))" \
		--profiling "$@"
	start_process daemon "$ringstore" daemon --config "$work_directory/node/daemon.toml" --metrics-address "$metrics_host:$((base_port + 3))"
	retry 180 fetch_page $((base_port + 2)) -/ready >/dev/null
}

# step_sample records this host's counters until step_stop, and on the controllers' host also the cluster's status.
step_sample() {
	local status_command=()
	[[ ! -f $work_directory/sampler.pid ]] || return 0
	[[ ! -f $work_directory/controller-1.pid ]] || status_command=("$ringstore" --config "$work_directory/cluster/admin.toml" status --json)
	"$bundle/sample_host.py" "$work_directory" "$metrics_host" "$base_port" "${status_command[@]}" </dev/null \
		>>"$work_directory/samples.jsonl" 2>>"$work_directory/sampler.log" &
	echo $! >"$work_directory/sampler.pid"
}

fetch_page() { curl --silent --show-error --fail --max-time "${3:-1}" "http://$metrics_host:$1/$2"; }

# step_admin COMMAND... runs an administrative command, and records its output.
step_admin() { run_admin "$@" 2>&1 | tee -a "$result_directory/admin.log"; }

# step_signal NAME SIGNAL, such as "daemon STOP".
step_signal() { kill "-$2" "$(<"$work_directory/$1.pid")"; }

# step_profile NAME SECONDS saves a CPU profile of the node.
step_profile() { fetch_page $((base_port + 2)) "debug/pprof/profile?seconds=$2" $(($2 + 10)) >"$result_directory/$1.prof"; }

# summarize_report FILE prints one line, which shows whether the generator has kept its schedule.
summarize_report() {
	python3 - "$1" <<-'EOF'
		import json, sys
		report = json.load(open(sys.argv[1]))
		total, delay = report.get("total", {}), report.get("start_delay") or {}
		counts = ", ".join(f"{name} {total.get(name, 0):.0f}" for name in ("ops_per_s", "p99_ms", "live_errors", "wrong_answers"))
		print(f"{counts}, start delay p99 {delay.get('p99_ms', 0):.0f} ms, unsent {report.get('unsent')}", report.get("error", ""))
	EOF
}

# run_generator NAME GENERATOR_INDEX ENDPOINTS BENCH_ARGUMENT...
run_generator() {
	local report=$result_directory/$1.$2.json endpoints=$3 status=0
	shift 3
	"$ringstore" bench "$@" --dataset "$bundle/dataset.json" --endpoint "$endpoints" --probe-timeout 2s --json >"$report" \
		2>>"$result_directory/bench.log" || status=$?
	summarize_report "$report" || true
	gzip --force "$report"
	return "$status"
}

# run_generators FUNCTION NAME INDEXES ARGUMENT... runs one generator for each of the comma-separated INDEXES.
run_generators() {
	local index pid pids=() status=0
	for index in ${3//,/ }; do
		"$1" "$2" "$index" "${@:4}" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid" || status=$?; done
	return "$status"
}

run_on_slice() { run_generator "$@" --slice "$2" --state "$work_directory/slice-$2.state"; }

# Each run has its own seed, so that it does not find the keys of an earlier one in the caches.
load_slice() { run_on_slice "$@" --seed "$SRANDOM"; }

load_new_keys() { run_generator "$@" --seed "$SRANDOM" --state "$work_directory/new-$2.state"; }

# step_load NAME SLICES ENDPOINTS BENCH_FLAG... uses the seeded keys.
step_load() { run_generators load_slice "$@"; }

# step_verify NAME SLICES ENDPOINTS verify|verify-listing BENCH_FLAG... follows a step_load.
step_verify() { run_generators run_on_slice "$@"; }

# step_load-new NAME INDEXES ENDPOINTS BENCH_FLAG... uses keys that its first call writes, in the same buckets.
step_load-new() { run_generators load_new_keys "$@"; }

# step_collect adds the samples and a bounded summary of the logs to the results.
step_collect() {
	local log
	for log in "$work_directory"/*.log; do
		echo "== ${log##*/}"
		sed -n 's/.*level=\(WARN\|ERROR\) msg=\("[^"]*"\).*/\1 \2/p' "$log" | sort | uniq -c | sort -rn | sed -n 1,20p
		grep -v level=INFO "$log" | tail -n 20 | cut -c 1-400 || true
	done >"$result_directory/logs.txt"
	[[ ! -f $work_directory/samples.jsonl ]] || xz <"$work_directory/samples.jsonl" >"$result_directory/samples.jsonl.xz"
	[[ ! -f $work_directory/node.pid ]] || fetch_page $((base_port + 2)) metrics 5 | grep -v '^#\|_bucket' |
		gzip >"$result_directory/metrics.txt.gz" || true
}

step_stop() {
	local file
	for file in "$work_directory"/*.pid; do
		kill -KILL "$(<"$file")" 2>/dev/null || true
		rm -f "$file"
	done
	if mountpoint --quiet "$work_directory/memory"; then umount "$work_directory/memory"; fi
}

if [[ ${1:-} == prepare && $# -ge 3 ]]; then
	prepare_bundle "${@:2}"
	exit
fi
if (($# < 3)) || ! declare -F "step_$1" >/dev/null; then
	fail "usage: $0 STEP WORK_DIRECTORY RESULT_DIRECTORY ARGUMENT...; the steps are: $(compgen -A function step_ | cut -d _ -f 2 | xargs)"
fi
bundle=$(dirname "$(realpath "$0")")
ringstore=$bundle/ringstore
work_directory=$(realpath --canonicalize-missing "$2")
result_directory=$(realpath --canonicalize-missing "$3")
mkdir -p "$work_directory" "$result_directory"
if [[ ! -d $work_directory/cluster ]]; then
	cp -r "$bundle/cluster" "$work_directory"
	chmod -R go= "$work_directory/cluster"
fi
ulimit -n "$(ulimit -Hn)"
record_event begin "$1" "${@:4}"
"step_$1" "${@:4}"
record_event end "$1"
