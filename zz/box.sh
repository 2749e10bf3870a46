n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n; B=$PWD/rs
small() { . zz/lib.sh; busy "${A[@]}" -c 256 -d 1s
for c in $((NODES*2)) $((NODES*8)) 512; do W=1 T=3 both c$c "${A[@]}" -c $c; done
R=$(jq '.total.ops_per_s*3|round' $D/busy.json)
for k in "$@"; do echo $k >$OV_KNOB; W=3 T=5 both "k$k" "${A[@]}" -c 16384 --rate $R --threads $((31-N)); done; }
large() { . zz/lib.sh; busy "${L[@]}" -c 32 -d 0.2s --warmup 0
T=4 busy "${L[@]}" -c $((NODES*8)); jq -r "$FB" $D/busy.json
for k in 0 "0 30"; do echo $k >$OV_KNOB; W=3 T=6 both "k$k" "${L[@]}" -c $((NODES*32)); done; echo 0 >$OV_KNOB; T=3 busy "${L[@]}" -w get -c $((NODES*32)); jq -r "$FB" $D/busy.json; W=2 T=5 both get "${L[@]}" -w get -c $((NODES*32)); }
case $n in
0) NODES=5 CORES=2 small 0 "0 0 6" 12 4;;
1) NODES=12 CORES=2 N=12 small 0 "0 0 6" 12 4;;
2) NODES=12 CORES=1 small 0 "0 0 6" 12 4;;
3) NODES=12 CORES=2 large;;
4) NODES=12 CORES=2 ROOT=/dev/shm large;;
5) NODES=12 CORES=2 N=12 ROOT=/dev/shm small 0 "0 0 25" 32 20;;
esac
