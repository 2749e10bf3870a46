#!/usr/bin/env bash
# Each call runs the next of six experiments.
echo >>/tmp/series; index=$(wc -l </tmp/series); export KEYS=30000 PRELOAD=8 DURATION=${DURATION:-50}
run() { benchmarks/variants.sh ./ringstore "$@"; }
rate() { DEV_FLAGS="--max-threads 4" run "$1" -c 512 --rate 6720; }
shares() {
	python3 benchmarks/fold.py /tmp/p >/dev/null
	python3 benchmarks/tree.py /tmp/p cum 0.2 | grep -E ' (k:__x64_sys_(sendto|recvfrom|pwrite64|epoll_pwait|nanosleep|futex|preadv2|pread64)|k:__se_sys_io_submit|k:asm_exc_page_fault|runtime.(mallocgc|sysmon|schedule|gcDrain|newstack|memmove))$|\)\.(runStandby|runPolls|serveRequest|readFrames|writeTo|handleFetch|queueAccept|applyUpdates|commitGroup|writeTables|handlePut|Peek)$|decodeMessage$|runCall.func1$' | awk '{sub(/.*[._]/, "", $2); print $1, $2}' | xargs
	python3 benchmarks/tree.py /tmp/p self 0.5 | head -22 | awk '{sub(/.abi0/, "", $2); sub(/.*[.]/, "", $2); print $1, $2}' | xargs
}
b=s100_b1000_m3000 l=s500_b4000_m4000
case $index in
1 | 4) ((index > 1)) || RINGSTORE=./ringstore PREPARE_GIB=16 benchmarks/run.sh prepare-machine
	run "$b ${b}_z1 s200_b1000_m3000_g1 s100_b4000_m6000 s400_b4000_m6000_e200 ${b}_c2500 ${b}_h1 ${b}_r1_k1 ${b}_a1 o1" -c 176 ;;
2 | 5) rate "s500_b1000_m1000_g1 s400_b1000_m1000 $l ${l}_z1 s500_b10000_m10000 ${l}_c3000 ${l}_h1 ${l}_r1_k1_a1 s1000_b4000_m4000 s1500_b3000_m3000" ;;
3) PROFILE=/tmp/p DURATION=9 run $b -c 176; shares ;;
6) PROFILE=/tmp/p DURATION=9 rate $l; shares ;;
esac
