up() { N=$1; shift; D=$PWD/d; rm -rf $D; ${RS:-./rs} dev --data-dir $D --nodes $N --base-port 27000 "$@" >dev.log 2>&1 & P=$!
 for i in $(seq 300); do [ -f $D/cluster.json ] && break; sleep .1; done; }
down() { kill $P; wait $P; rm -rf $D; }
b() { L=$1; shift; s0=$(head -1 /proc/stat); ./rs bench --cluster $D/cluster.json -d 4s --warmup 1500ms --json "$@" 2>/dev/null | python3 -c "
import json,sys
d=json.load(sys.stdin);t=d['total']
a=list(map(int,'$s0'.split()[1:]));b=list(map(int,open('/proc/stat').readline().split()[1:]));x=[j-i for i,j in zip(a,b)];T=sum(x)
rss=max(int([l for l in open('/proc/%d/status'%p['pid']) if 'VmHWM' in l][0].split()[1]) for p in json.load(open('$D/cluster.json'))['processes'])>>10
print('$L %d/s %.0fus gen%.0f p99 %s rss%d sys%d idle%d st%d'%(t['ops_per_s'],d['server_cpu']['us_per_op'],d['generator_cpu']['us_per_op'],'/'.join('%.0f'%o['p99_ms'] for o in d['operations'] if o['operation'] in('get','put','list')),rss,100*(x[2]+x[6])/T,100*(x[3]+x[4])/T,100*x[7]/T),*[k+str(v) for k,v in t.items() if ('err' in k or 'wrong' in k) and v],d.get('error') or '')"; }
