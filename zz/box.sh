n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n; B=$PWD/rs
small() { . zz/lib.sh; busy "${A[@]}" -c 256 -d 1s
for c in $((NODES*2)) $((NODES*8)) $((NODES*16)) 512; do W=0.5 T=3 both c$c "${A[@]}" -c $c; done
R=$(jq '.total.ops_per_s*3|round' $D/busy.json)
for k in "0" "0 0 8" 16 6; do echo $k >$OV_KNOB; W=3 T=5 both "k$k" "${A[@]}" -c 16384 --rate $R --threads $((N<16?15:31-N)); done; }
large() { . zz/lib.sh; busy "${L[@]}" -c 32 -d 0.2s --warmup 0
for k in 0 "0 15" "0 1"; do echo $k >$OV_KNOB; W=3 T=6 both "k$k" "${L[@]}" -c $((NODES*32)); done; echo 0 >$OV_KNOB; W=2 T=5 both get "${L[@]}" -w get -c $((NODES*32)); }
mixed() { . zz/lib.sh; X=(--size 4KiB-64KiB=99,1MiB-4MiB=1 --keys 20000 --state $D/x); busy "${X[@]}" -c 128
for k in 0 "0 0 0 1"; do echo $k >$OV_KNOB; for c in 64 128 192; do T=5 busy "${X[@]}" -c $c; echo "k$k c$c $(jq -r "$FB" $D/busy.json)"; done; done; jq -r '.small_operations[]|"\(.operation) \(.policy) \(.p50_ms) \(.p99_ms)"' $D/busy.json; }
case $n in
0) NODES=5 CORES=2 small;;
1) NODES=12 CORES=2 N=16 small;;
2) NODES=12 CORES=1 small;;
3) NODES=12 CORES=2 large;;
4) NODES=12 CORES=2 ROOT=/dev/shm large;;
5) NODES=14 CORES=2 N=27 mixed;;
esac
