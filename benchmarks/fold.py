import sys,subprocess,collections,pickle,re
out=subprocess.run(['perf','script','-i',sys.argv[1]+'.perf','-F','pid,ip,sym'],capture_output=True,text=True).stdout
S=[]
for b in out.split('\n\n'):
    l=b.strip().split('\n')
    if len(l)<2: continue
    fr=[]
    for x in l[1:]:
        p=x.strip().split(' ',1)
        s=p[1] if len(p)>1 else '?'
        s=re.sub(r'\[.*\]','',s).replace('ringstore/internal/','').replace('github.com/','')
        fr.append(('k:' if p[0].startswith('ffff') else '')+s)
    S.append((l[0].strip(),fr))
pickle.dump(S,open(sys.argv[1]+'.pk','wb')); print(len(S))
