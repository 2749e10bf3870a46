#!/usr/bin/env bash
# Runs benchmarks/players for the cases hot and cold, each on a new local cluster. docs/benchmarks.md describes its output.
# shellcheck disable=SC2317,SC2329 # The functions case_* are called by name.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/cluster.sh

# measure_players BUCKET
measure_players() {
	go build -o "$case_directory/players" ./benchmarks/players
	start_cluster 14 --max-threads "$(nproc)"
	"$case_directory/players" -cluster "$case_directory/cluster/cluster.json" -bucket "$1" -playing "${PLAYING:-200}" -paused "${PAUSED:-2000}"
}

case_hot() { measure_players hot; }

case_cold() { measure_players cold; }

run_cases clean_up "$@"
