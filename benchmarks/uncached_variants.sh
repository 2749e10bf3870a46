W=$(mktemp -d); H=$W/b/host.sh; N=${N:-14}; ulimit -n $(ulimit -Hn)
on() { local i=$1 s=$2; shift 2; BASE_PORT=$((7010+4*i)) $H $s $W/h$i $W/o$i "$@"; }
trap 'kill $e; for i in $(seq 0 $N); do on $i stop; done; sleep 1; rm -rf $W' EXIT
benchmarks/hosts/host.sh prepare $W/b 127.0.0.1 --objects ${O:-3000000} --cold-share ${C:-0.3}
(on 0 create $N --partitions 256 & for i in $(seq $N); do on $i seed n$i 127.0.0.1 z$i & done; wait) >/dev/null
(for i in $(seq $N); do on $i start --max-threads ${T:-2} & done; wait)
for i in $(seq $N); do on $i signal daemon STOP; done
E=$(seq -s, -f 127.0.0.1:%g 7015 4 $((7011+4*N)))
python3 -c "
import os,glob,time
while 1:
 for p in glob.glob('$W/h*/disk/index/*.sst'):
  try: f=os.open(p,0); os.posix_fadvise(f,0,0,4); os.close(f)
  except OSError: pass
 time.sleep(${V:-2})" & e=$!
m() { for i in $(seq $N); do curl -s 127.0.0.1:$((7012+4*i))/metrics; done | grep ^variant >$W/$1; }
for r in $R; do
on 20 load r 0 $E -w get=4,put=1 --size 4KiB --distribution uniform -c 512 --rate $r -d $((D+4))s & l=$!
sleep 3; m 0; sleep $D; m 1; wait $l; python3 benchmarks/variants.py $W
done
