#!/usr/bin/env bash
# Runs each named case on a new cluster with emulated hard disks. Needs root, Go, jq, losetup and mkfs.xfs. docs/benchmarks.md lists the cases.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/cluster.sh
source benchmarks/harddisk/cluster.sh
for file in benchmarks/harddisk/*_cases.sh; do
	# shellcheck disable=SC1090
	source "$file"
done

TMPDIR=${TMPFS_DIRECTORY:-/dev/shm} run_cases delete_cluster "$@"
