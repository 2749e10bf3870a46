#!/usr/bin/env bash
# Each call runs the next of six experiments.
echo >>/tmp/series; index=$(wc -l </tmp/series); rates=(0 4500 6720 8000 4500 6720 8000)
export CPU_VARIANTS="i1 i1_f1 i1_p150 i1_p150_n1 o1_i1 o1_i1_p150" D=18 N=14 O=4000000 V=2 R=${rates[index]} T=4 RINGSTORE=$PWD/ringstore
echo "rate=$R threads=$T"; bash benchmarks/uncached_variants.sh
