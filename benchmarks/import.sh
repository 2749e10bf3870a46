#!/bin/bash
# Copies small objects from a local MinIO into a new local cluster, alternately with `ringstore import` and rclone. It needs minio, rclone and jq.
# Usage: [COUNT=20000] benchmarks/import.sh DIRECTORY
set -euo pipefail
directory=$(mktemp -d "$1/import.XXXXXX")
go build -o "$directory" ./cmd/ringstore
PATH=$directory:$PATH
unset AWS_CA_BUNDLE
export AWS_ACCESS_KEY_ID=source-user AWS_SECRET_ACCESS_KEY=source-secret-key AWS_REGION=us-east-1 RCLONE_CONFIG=$directory/rclone.conf
MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_BROWSER=off MINIO_UPDATE=off \
	minio server --quiet --address 127.0.0.1:8800 --certs-dir "$directory/certificates" "$directory/minio" >"$directory/minio.log" 2>&1 &
minio_pid=$!
ringstore dev --data-dir "$directory/cluster" --nodes 5 --partitions 64 >"$directory/dev.log" &
cluster_pid=$!
trap 'kill $cluster_pid $minio_pid; wait; rm -rf "$directory"' EXIT
description=$directory/cluster/cluster.json
until [ -s "$description" ]; do
	kill -0 $cluster_pid
	sleep 0.2
done
RINGSTORE_CONFIG=$(jq -r .admin_config "$description")
export RINGSTORE_CONFIG
cat >"$RCLONE_CONFIG" <<END
[source]
type = s3
provider = Minio
endpoint = http://127.0.0.1:8800
env_auth = true
[target]
type = s3
provider = Other
endpoint = http://127.0.0.1:9000
$(jq -r '"access_key_id = \(.access_key)\nsecret_access_key = \(.secret_key)"' "$description")
END
rclone test makefiles "$directory/files" --files "${COUNT:-20000}" --min-file-size 4k --max-file-size 4k --files-per-directory 500 --quiet
rclone copy "$directory/files" source:objects --transfers 32

# time_copy runs its arguments after the first, which names the new bucket that they fill.
time_copy() {
	local bucket=$1 TIMEFORMAT="$1 %R s"
	shift
	rclone mkdir "target:$bucket"
	time "$@" >/dev/null
	rclone check source:objects "target:$bucket" --fast-list --quiet
}

for round in 1 2 3; do
	time_copy "import-$round" ringstore import "import-$round" --source-endpoint http://127.0.0.1:8800 --source-bucket objects --wait
	time_copy "rclone-64-$round" rclone copy source:objects "target:rclone-64-$round" --metadata --transfers 64 --checkers 64
	time_copy "rclone-tuned-$round" rclone copy source:objects "target:rclone-tuned-$round" --metadata --transfers 256 --checkers 64 \
		--fast-list --no-check-dest --s3-no-head --s3-no-check-bucket
done
time_copy rclone-default rclone copy source:objects target:rclone-default --metadata
