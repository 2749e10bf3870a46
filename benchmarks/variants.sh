#!/bin/bash
# Runs the load once for each VARIANT@CONNECTIONS on one cluster. NODES and LOAD override the archive's mix.
binary=${BINARY:-./ringstore}
directory=$(mktemp -d)
export AWS_EC2_METADATA_DISABLED=true VARIANT_FILE=$directory.variant
ulimit -n "$(ulimit -Hn)"
echo none >$VARIANT_FILE
$binary dev --data-dir $directory --base-port 10000 --nodes ${NODES:-14} ${DEV_FLAGS:-} >$directory.log 2>&1 & dev=$!
trap 'kill $dev; wait; rm -rf $directory $directory.*' EXIT
until [[ -f $directory/cluster.json ]]; do kill -0 $dev || exit 1; sleep 0.1; done
load=(bench --json --cluster $directory/cluster.json --state $directory/state --cold-share 0.3 --size 4KiB-64KiB --keys 30000 --connections 128 ${LOAD:-})
$binary "${load[@]}" --warmup 0 --duration ${W:-3}s >/dev/null 2>&1
pids=$(jq -r '[.processes[] | select(.role=="node") | .pid] | join(" ")' $directory/cluster.json)
address=$(jq -r '[.processes[] | select(.role=="node") | .metrics_address][0]' $directory/cluster.json)
count() { { curl -s $address/metrics; grep '^Tcp: [0-9]' /proc/net/snmp; for p in $pids; do cat /proc/$p/task/*/status; sed 's/^/SS /' /proc/$p/task/*/schedstat; done; } |
	awk '/^ringstore_scheduler_seconds_total.*batching/{s=$2*100} /^SS/{q+=$3/1000} /^Tcp/{t=$12} /ctxt_switches/{v+=$2} END {printf "%.0f %d %d %.0f", t,v,s,q}'; }
ticks() { for p in $pids; do awk '{print $14+$15}' /proc/$p/stat; done; }
for variant; do
	echo ${variant%@*} >$VARIANT_FILE
	connections=${variant#*@} a=$(count) t=$(ticks)
	flags=(--connections $connections); [[ $connections != r* ]] || flags=(--connections 512 --rate ${connections#r})
	$binary "${load[@]}" "${flags[@]}" --warmup 1s --duration ${D:-2}s 2>/dev/null >$directory.json
	max=$(paste <(echo "$t") <(ticks) | awk -v d=${D:-2} '{c=($2-$1)/100/(d+1); if(c>m)m=c} END {print m}')
	jq -r '"\(.total.ops_per_s) \(.server_cpu.us_per_op) \(.operations|map(select(.operation=="get").p50_ms)|max) \(.operations|map(.p99_ms)|max) \(.generator_cpu.us_per_op)"' $directory.json |
		awk -v a="$a" -v b="$(count)" -v d=${D:-2} -v v=$variant -v m=$max '{split(a,x);split(b,y);n=$1*(d+1)
		printf "%s %.1fk %dus get%.1f p99=%d seg%.1f on%d wait%d max%.1f gen%d\n",v,$1/1000,$2,$3,$4,(y[1]-x[1])/n,(y[3]-x[3])/(d+1),(y[4]-x[4])/n,m,$5}'
done
