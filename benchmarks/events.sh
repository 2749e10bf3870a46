#!/bin/bash
# Measures the delay of events under an open-loop PUT load on a new local cluster. It needs the AWS CLI.
# Usage: [RATE=25000] [DURATION=10s] benchmarks/events.sh DIRECTORY none|webhook|nats|down... (down is a webhook that does not answer)
set -euo pipefail
directory=$(mktemp -d "$1/events.XXXXXX")
shift
go build -o "$directory" ./cmd/ringstore ./benchmarks/eventsink
PATH=$directory:$PATH
ringstore dev --data-dir "$directory/cluster" --nodes 5 --partitions 256 >"$directory/dev.log" &
cluster_pid=$!
trap 'kill $cluster_pid; wait; rm -rf "$directory"' EXIT
description=$directory/cluster/cluster.json
until [ -s "$description" ]; do
	kill -0 $cluster_pid
	sleep 0.2
done
read -r AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY RINGSTORE_CONFIG < <(jq -r '"\(.access_key) \(.secret_key) \(.admin_config)"' "$description")
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_DEFAULT_REGION=us-east-1 RINGSTORE_CONFIG
tenant=$(ringstore tenant list --json | jq -r '.tenants[0].name')

put_rules() {
	aws --endpoint-url http://127.0.0.1:9000 s3api put-bucket-notification-configuration --bucket hot --notification-configuration "$1"
}

run_load() {
	ringstore bench --cluster "$description" -w put --size 64 --keys 1000000 --distribution "${DISTRIBUTION:-zipf}" -c 1024 \
		--rate "${RATE:-25000}" -d "${DURATION:-10s}"
	sleep 3
	ringstore target list
}

for mode in "$@"; do
	echo "== $mode"
	target_flags=(--webhook http://127.0.0.1:8099) sink_flags=()
	case $mode in
	none | webhook) ;;
	nats) target_flags=(--nats nats://127.0.0.1:8099 --subject events) sink_flags=(-jetstream-dir "$(mktemp -d -p "$directory")") ;;
	down) target_flags=(--webhook http://127.0.0.1:8098 --max-backlog 100000) ;;
	*) echo "mode=$mode is unknown" >&2 && exit 2 ;;
	esac
	arn=$(ringstore target add sink --tenant "$tenant" "${target_flags[@]}" --json | jq -r .arn)
	if [ "$mode" != none ]; then
		put_rules "QueueConfigurations=[{QueueArn=$arn,Events=[s3:ObjectCreated:*]}]"
	fi
	{ run_load >&2; } 3>&1 | eventsink "${sink_flags[@]}"
	put_rules '{}'
	ringstore target remove sink --yes >/dev/null
done
