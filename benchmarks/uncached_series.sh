#!/usr/bin/env bash
# Each call runs the next of six experiments.
echo >>/tmp/series; index=$(wc -l </tmp/series); rates=(0 6720 13000 20000 6720 13000 20000)
export CPU_VARIANTS="z1 i1 i1_f1 o1 o1_i1 o1_i1_f1" D=24 N=14 O=4000000 V=0.5 R=${rates[index]} T=$((index > 3 ? 4 : 2)) RINGSTORE=$PWD/ringstore
echo "rate=$R threads=$T"; bash benchmarks/uncached_variants.sh
