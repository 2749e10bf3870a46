#!/bin/bash
run=$(cat /tmp/run 2>/dev/null || echo 0); echo $((run+1)) >/tmp/run
hot="--cold-share 0 --size 4KiB --workload mix --keys 100000"
case $run in
0|3) benchmarks/variants.sh x@160 F1,t100@160 F1,t100,k50@160 F1@160 F1,t500@160 F1,b8000@160 F1,b1500@160 F1,t30,k20@160 x@160 F1@256 F1@320 o1@256 x@256 x@384 x@512 x@160;;
1|4) benchmarks/variants.sh x@32 x@64 o1@64 x@96 o1@96 x@128 o1@128 x@192 o1@192 x@224 x@r25000 o1@r25000 x@r35000 o1@r35000 x@r45000 o1@r45000;;
2) for t in 6 5 4; do echo threads $t; NODES=5 W=2 DEV_FLAGS="--max-threads $t" LOAD=$hot benchmarks/variants.sh x@768 x@1024 x@768; done; DEV_FLAGS="--max-threads 3" benchmarks/variants.sh x@256 x@384;;
5) for t in 5 6; do echo threads $t; NODES=5 W=2 DEV_FLAGS="--max-threads $t" LOAD=$hot benchmarks/variants.sh x@768 x@1024 x@768; done; DEV_FLAGS="--max-threads 4" benchmarks/variants.sh x@r6720 b3000@r6720 t1000@r6720 t750,k50@r6720 x@r6720 b3000@r6720 t1000@r6720;;
esac
