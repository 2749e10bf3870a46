#!/usr/bin/env bash
# Runs workloads against a local Ceph RGW or SeaweedFS with 3 replicas, at each of several connection counts.
# Needs jq, curl, and Debian's ceph-mon, ceph-osd and radosgw, or weed. SeaweedFS does not sync writes through S3.
# shellcheck disable=SC2317,SC2329 # The functions start_* are called by name.
set -euo pipefail
cd "$(dirname "$0")/.."
source benchmarks/cluster.sh

declare -A workloads=(
	[hot-mix]="--workload mix --keys 10000"
	[archive]="--size 4KiB-64KiB --keys 10000"
	[mix-up-to-64k]="--workload mix --size 4KiB-64KiB --keys 10000"
	[mix-up-to-4m]="--workload mix --size 4KiB-64KiB=99,1MiB-4MiB=1 --keys 10000"
	[archive-large]="--size 4KiB-64KiB=99,1MiB-4MiB=1 --keys 10000"
	[put-large]="--workload put --size 8MiB --keys 128 --distribution uniform --duration 0 --warmup 0 --operations 192"
	[multipart]="--workload multipart --size 32MiB --keys 128 --distribution uniform --duration 0 --warmup 0 --operations 64"
	[get-large]="--workload get --size 8MiB --keys ${KEYS:-512} --distribution uniform --warmup ${READ_WARMUP:-15}s"
	[get-popular]="--workload get --size 8MiB --keys 128"
	[range]="--workload range --size 8MiB --keys 128"
)
export AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=$SRANDOM$SRANDOM AWS_EC2_METADATA_DISABLED=true
base_port=${BASE_PORT:-9000}
endpoint=127.0.0.1:$base_port
controller_address=127.0.0.1:$((base_port + 1))
server_pids=()

start_server() {
	"$@" >>"$case_directory/servers.log" 2>&1 &
	server_pids+=($!)
}

start_ceph() {
	local cluster_id osd_id index
	cluster_id=$(</proc/sys/kernel/random/uuid)
	export CEPH_CONF=$case_directory/ceph.conf
	cat >"$CEPH_CONF" <<-END
		[global]
		fsid = $cluster_id
		mon_host = [v2:$controller_address]
		public_addr = 127.0.0.1
		cluster_addr = 127.0.0.1
		auth_cluster_required = none
		auth_service_required = none
		auth_client_required = none
		run_dir = $case_directory
		log_file = $case_directory/\$name.log
		mon_cluster_log_to_file = false
		mon_data = $case_directory/monitor
		osd_data = $case_directory/osd\$id
		osd_pool_default_size = 3
		osd_pool_default_pg_num = 32
		osd_pool_default_pg_autoscale_mode = off
		osd_crush_chooseleaf_type = 0
		mon_max_pg_per_osd = 1000
		bluestore_block_create = true
		bluestore_block_size = 20G
		bluestore_debug_enforce_settings = ssd
		osd_op_num_shards = 8
		osd_op_num_threads_per_shard = 2
		ms_mon_client_mode = crc
		[client.rgw]
		debug_rgw = 0
		rgw_frontends = beast endpoint=$endpoint tcp_nodelay=1
	END
	monmaptool --create --fsid "$cluster_id" --addv a "[v2:$controller_address]" "$case_directory/monitor-map"
	ceph-mon -i a --mkfs --monmap "$case_directory/monitor-map"
	start_server ceph-mon -i a -f
	for index in 0 1 2; do
		osd_id=$(</proc/sys/kernel/random/uuid)
		mkdir "$case_directory/osd$index"
		ceph osd new "$osd_id" "$index"
		ceph-osd -i "$index" --mkfs --osd-uuid "$osd_id" --no-mon-config
		start_server ceph-osd -i "$index" -f
	done
	radosgw-admin user create --uid=benchmark --display-name=benchmark --access-key="$AWS_ACCESS_KEY_ID" --secret="$AWS_SECRET_ACCESS_KEY"
	start_server radosgw -n client.rgw -f
}

start_seaweedfs() {
	local address=(-ip=127.0.0.1 -ip.bind=127.0.0.1) index
	# Concurrent PUTs of one key wait for seconds on a lock, which would reduce its rate by two thirds or more.
	BENCH_FLAGS="--distribution uniform ${BENCH_FLAGS:-}"
	jq --null-input '{identities: [{name: "benchmark", actions: ["Admin", "Read", "Write", "List"],
		credentials: [{accessKey: env.AWS_ACCESS_KEY_ID, secretKey: env.AWS_SECRET_ACCESS_KEY}]}]}' >"$case_directory/s3.json"
	start_server weed -logtostderr master "${address[@]}" -port=$((base_port + 1)) -mdir="$case_directory" -peers=none -defaultReplication=002 -telemetry=false
	for index in 2 3 4; do
		mkdir "$case_directory/volume$index"
		start_server weed -logtostderr volume "${address[@]}" -port=$((base_port + index)) -dir="$case_directory/volume$index" -max=30 -master="$controller_address"
	done
	start_server weed -logtostderr filer "${address[@]}" -port=$((base_port + 5)) -master="$controller_address" -defaultStoreDir="$case_directory"
	start_server weed -logtostderr s3 -ip.bind=127.0.0.1 -port="$base_port" -port.iceberg=0 -filer=127.0.0.1:$((base_port + 5)) -config="$case_directory/s3.json"
}

[[ $# -gt 1 && $1 =~ ^(ceph|seaweedfs)$ ]] || fail "usage: $0 ceph|seaweedfs WORKLOAD...; the workloads are: ${!workloads[*]}"
peer=$1
shift
case_directory=$(mktemp --directory)
trap 'kill -KILL "${server_pids[@]}"; clean_up 2>/dev/null' EXIT
ulimit -n "$(ulimit -Hn)"
ringstore=${RINGSTORE:-$case_directory/ringstore}
[[ -n ${RINGSTORE:-} ]] || CGO_ENABLED=0 go build -o "$ringstore" ./cmd/ringstore
"start_$peer" >>"$case_directory/servers.log" 2>&1
wait_until 120 curl --silent --output /dev/null "http://$endpoint"
for name in "$@"; do
	read -ra flags <<<"${BENCH_FLAGS:-} ${workloads[$name]}"
	connection_counts=(32 64 256)
	[[ $name != @(put-large|get-*|multipart) ]] || connection_counts=(16 32)
	[[ $name != get-large ]] || connection_counts+=(128)
	[[ -z ${CONNECTIONS:-} ]] || read -ra connection_counts <<<"$CONNECTIONS"
	for connection_count in "${connection_counts[@]}"; do
		"$ringstore" bench --endpoint "$endpoint" --pids "$(IFS=, && echo "${server_pids[*]}")" --json --state "$case_directory/$name.state" \
			--duration "${DURATION:-20}s" --warmup 1s --connections "$connection_count" "${flags[@]}" >"$case_directory/result.json" 2>"$case_directory/bench.log" &
		wait_for_load $!
		echo "$peer $name $connection_count: $(format_report result)"
	done
done
