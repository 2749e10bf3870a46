#!/bin/bash
run=$(cat /tmp/run 2>/dev/null || echo 0); echo $((run+1)) >/tmp/run
A=P2,p1,b4000,m1
case $((run%3)) in
0) benchmarks/variants.sh none@128 P1@128 P2,p1@128 P2,p1,b4000@128 $A@128 $A,y4@128 $A,y4,h1500@128 $A,y4,h700@128 $A,y4,t200@128 $A,y4,k750@128 P2,p1,b8000,y4@128 $A,y4,f0,t1000@128 P2,p2,b4000@128 P2,p2,b4000,t250@128 P1@128 $A,y4@128 none@128;;
1) B=$A,y4,h1500; benchmarks/variants.sh none@192 $B@128 $B@192 $B,L2000@192 $B,L4000@192 $B,L4000@256 $B,L8000@256 $B,L8000@384 $B@256 none@256 P2,p2,b4000@256 P2,p2,b4000,L4000@256 P2,p2,b4000,L4000@384 P2,L4000@384 $B,L4000@192 $B@192 none@192;;
2) NODES=5 LOAD="--cold-share 0 --size 4KiB --workload mix" benchmarks/variants.sh none@768 P6@768 P6,p6,b99000@768 P5,p5,b99000@768 P4,p4,b99000@768 P4@768 P6,p6,b99000,t1000@768 P6,L500@768 P6,L1000@768 P6,p6,b99000,L1000@768 P8@768 P6@1024 P6,p6,b99000@1024 P6,k750@768 P6,g300@768 P6,g300,H1@768 P6,g300,H1@768;;
esac
