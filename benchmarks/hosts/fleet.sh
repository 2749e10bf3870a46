#!/bin/bash
# One step of the main job on separate hosts. Every host runs the same command, and does its part of it with host.sh.
# docs/scaling.md gives the order of the steps.
#
#   fleet.sh prepare BUNDLE HOST_PREFIX NODE_COUNT GENERATOR_HOST_COUNT   in a checkout; then copy BUNDLE to every host
#   BUNDLE/fleet.sh HOST_INDEX RESULT_DIRECTORY STEP ARGUMENT...
#
# The hosts are named HOST_PREFIX and their index. Host 0 has the controllers, the next NODE_COUNT a node, and the others two generators.
# The results go to RESULT_DIRECTORY/NAME/HOST, where NAME is that of BUNDLE, so several builds can run on the same hosts in turn.
# shellcheck disable=SC2317,SC2329 # The functions ROLE_STEP are called by name.
set -euo pipefail

# prepare_bundle BUNDLE HOST_PREFIX NODE_COUNT GENERATOR_HOST_COUNT gives each node the archive's objects and partitions.
prepare_bundle() {
	local partition_count=${PARTITIONS:-$((65536 * $3 / 240))}
	"$(dirname "$0")/host.sh" prepare "$1" "${2}0" --objects "${OBJECTS:-$((5000000 * $3))}" --tenants $((300 * $3 / 240)) \
		--cold-share 0.3 --slices $((2 * $4))
	cp "$0" "$1/fleet.sh"
	printf 'host_prefix=%q node_count=%d generator_count=%d partition_count=%d\n' "$2" "$3" $((2 * $4)) "$partition_count" >"$1/fleet.env"
}

run_step() { "$bundle/host.sh" "$1" "$work_directory" "$result_directory" "${@:2}"; }

# list_endpoints omits the hosts whose indexes EXCLUDE lists, separated by commas.
list_endpoints() {
	local index endpoints=()
	for ((index = 1; index <= node_count; index++)); do
		[[ ,${EXCLUDE:-}, == *,$index,* ]] || endpoints+=("$host_prefix$index:7011")
	done
	(IFS=, && echo "${endpoints[*]}")
}

get_slices() { echo "$((2 * (host_index - node_count - 1))),$((2 * (host_index - node_count - 1) + 1))"; }

# seed [CLUSTER_INIT_FLAG]...
controller_seed() { run_step create "$node_count" --partitions "$partition_count" "$@" | tail -n 2; }
node_seed() { run_step seed "$host_prefix$host_index" "$host_prefix$host_index" "zone-$((host_index % 12))" >/dev/null; }

# start [NODE_FLAG]... leaves MEMORY_MIB to a node's processes and page cache, and returns when the first survey has ended.
controller_start() { run_step sample && run_step admin status --wait "${START_TIMEOUT:-9m}" | tail -n 3; }
node_start() { run_step limit-memory "${MEMORY_MIB:-3000}" && run_step sample && run_step start "$@"; }
generator_start() { run_step sample; }

# load NAME RATE SECONDS [BENCH_FLAG]... RATE is that of all generators, or 0 for a closed loop. Every 60th node saves a CPU profile.
generator_load() {
	run_step load "$1" "$(get_slices)" "$(list_endpoints)" --workload get=900,put=250,delete=10,list=5 --distribution hotspot --size 4KiB \
		--rate $(($2 / generator_count)) --connections 1200 --warmup 5s --duration "$3s" --start-at $((EPOCHSECONDS + 5)) "${@:4}"
}
node_load() { ((host_index % 60 != 1)) || { sleep 13 && run_step profile "$1" 8; }; }

# admin COMMAND...
controller_admin() { run_step admin "$@"; }

# verify reads every written key.
generator_verify() { run_step verify verify "$(get_slices)" "$(list_endpoints)" verify --connections 400; }

any_collect() { run_step collect; }

# erase ends the processes and deletes their data, but not the results.
any_erase() { run_step stop && rm -rf "$work_directory"; }

if [[ ${1:-} == prepare && $# == 5 ]]; then
	prepare_bundle "${@:2}"
	exit
fi
if (($# < 3)) || [[ ! $3 =~ ^(seed|start|load|admin|verify|collect|erase)$ ]]; then
	echo "usage: $0 HOST_INDEX RESULT_DIRECTORY seed|start|load|admin|verify|collect|erase ARGUMENT..." >&2
	exit 1
fi
bundle=$(dirname "$(realpath "$0")")
host_prefix='' node_count=0 generator_count=0 partition_count=0
# shellcheck source=/dev/null
source "$bundle/fleet.env"
host_index=$1
work_directory=${WORK_DIRECTORY:-/var/tmp/ringstore}/${bundle##*/}
result_directory=$2/${bundle##*/}/$host_prefix$host_index
role=generator
((host_index > node_count)) || role=node
((host_index > 0)) || role=controller
for function_name in "${role}_$3" "any_$3"; do
	! declare -F "$function_name" >/dev/null || "$function_name" "${@:4}"
done
