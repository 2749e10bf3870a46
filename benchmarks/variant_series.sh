#!/usr/bin/env bash
# Each call runs the next of six experiments.
echo >>/tmp/series; index=$(wc -l </tmp/series)
((index > 1)) || RINGSTORE=./ringstore PREPARE_GIB=16 benchmarks/run.sh prepare-machine
case $index in
1 | 6) KEYS=30000 DURATION=40 DEV_FLAGS="--max-threads 4" benchmarks/variants.sh ./ringstore "s400_b1000_m1000 s400_b4000_m2000 s400_b4000_m2000_w1 s400_b10000_m2000_w1 s1000_b2000_m2000 s1000_b4000_m4000 s1000_b4000_m4000_w1 s1000_b4000_m4000_w1_y1" -c 512 --rate 6720 ;;
2 | 5) KEYS=100000 PRELOAD=16 DURATION=12 benchmarks/variants.sh ./ringstore h0 -c 176 ;;
3 | 4) KEYS=100000 PRELOAD=16 DURATION=12 benchmarks/variants.sh ./ringstore h1 -c 176 ;;
esac
