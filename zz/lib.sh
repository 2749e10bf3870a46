# usage: source; B=binary NODES CORES(per node) ROOT
NODES=${NODES:-12}; CORES=${CORES:-2}; mkdir -p /tmp/ov; export OV_KNOB=/tmp/ov/knob; echo 0 >$OV_KNOB; ulimit -n $(ulimit -Hn)
D=$(mktemp -d -p ${ROOT:-/tmp}); N=${N:-$((NODES*CORES))}; COLD=0.3; ((NODES<12)) && COLD=0
taskset -c 0-$((N-1)) $B dev --data-dir $D --base-port 14000 --nodes $NODES --max-threads $CORES --partitions 256 >$D.log 2>&1 & dev=$!
trap 'kill $dev; wait; rm -rf $D $D.log' EXIT
until [[ -f $D/cluster.json ]]; do kill -0 $dev || { cat $D.log; exit 1; }; sleep 0.1; done
((N==NODES*CORES)) && for i in $(seq 0 $((NODES-1))); do for r in node daemon; do taskset -a -p -c $((i*CORES))-$((i*CORES+CORES-1)) $(jq -r ".processes[]|select(.name==\"$r-$i\").pid" $D/cluster.json) >/dev/null; done; done
M=$(jq -r '.processes[]|select(.name=="node-1").metrics_address' $D/cluster.json)
$B --config $(jq -r .admin_config $D/cluster.json) --json tenant create quiet >$D/tenant
F='def t: .*10|round/10; "\(.total.ops_per_s|round)/s \(.total.mib_per_s|round)MiB \([.operations|(map(.p50_ms),map(.p99_ms))|max|t]|join("/"))"'
FB="$F"' + " sm \(.small_operations//[]|map(.p99_ms)|max//0|t) cpu \(.server_cpu.seconds/.duration_s|t) gen \(.generator_cpu.seconds/.duration_s|t) ref \(.total.live_errors/.duration_s|round)/s \(.total.live_error_latency.p50_ms//0|t)/\(.total.live_error_latency.p99_ms//0|t) start \(.start_delay.p99_ms|t) noop \(.no_op_probe.p50_ms//0|t)/\(.no_op_probe.p99_ms//0|t) \(.error//"")"'
FQ='def t: .*10|round/10; ([.operations[]|"\(.operation) \(.p50_ms|t)/\(.p99_ms|t)"]|join(" ")) + " e\(.total.live_errors)"'
busy() { taskset -c $N-30 $B bench --cluster $D/cluster.json --json --cold-share $COLD --warmup ${W:-1}s -d ${T:-2}s --threads $((31-N)) "$@" 2>/dev/null >$D/busy.json; }
quiet() { taskset -c 31 $B bench --cluster $D/cluster.json --json --tenants-file $D/tenant --bucket quiet -w mix --keys 1000 --pids 0 --rate 400 --state $D/qs --warmup ${W:-1}s -d ${T:-2}s "$@" 2>/dev/null >$D/quiet.json; }
both() { local l=$1; shift; quiet & local q=$!; busy "$@"; wait $q; echo "$l: $(jq -r "$FB" $D/busy.json) | $(jq -r "$FQ" $D/quiet.json) s$(curl -s $M/metrics | awk '/^ringstore_s3_admission_slots/{print $2}')"; }
A=(--size 4KiB-64KiB --keys 30000 --state $D/s)
L=(--size 8MiB --keys 128 --distribution uniform --state $D/ls)
W=0 T=2 quiet; jq -r "$FQ" $D/quiet.json
