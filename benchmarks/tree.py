import sys,pickle,collections,re
S=pickle.load(open(sys.argv[1]+'.pk','rb')); n=len(S); mode=sys.argv[2]; th=float(sys.argv[3])
pat=sys.argv[4] if len(sys.argv)>4 else None
if mode in('self','cum'):
    c=collections.Counter()
    for _,f in S:
        if pat and not any(re.search(pat,x) for x in f): continue
        c.update(f[:1] if mode=='self' else set(f))
    for k,v in c.most_common():
        if v*100/n>=th: print(f'{v*100/n:5.2f} {k[-90:]}')
else:
    root=[0,{}]
    for _,f in S:
        f=[x for x in f if not x.startswith('k:') or x.startswith('k:__x64') or x in('k:asm_exc_page_fault','k:schedule')]
        if pat:
            i=[j for j,x in enumerate(f) if re.search(pat,x)]
            if not i: continue
            f=f[:i[-1]+1] if mode=='tree' else f[i[-1]:]
        t=root
        for x in (f[::-1] if mode=='tree' else f):
            t=t[1].setdefault(x,[0,{}]); t[0]+=1
    def p(t,d):
        for k,v in sorted(t[1].items(),key=lambda e:-e[1][0]):
            if v[0]*100/n<th: continue
            name=k.split('/')[-1]
            while len(v[1])>=1 and max(e[0] for e in v[1].values())>=.93*v[0]:
                k,w=max(v[1].items(),key=lambda e:e[1][0]); v=[v[0],w[1]]; last=k.split('/')[-1]; name=name.split(' >> ')[0]+' >> '+last
            print(' '*d+f'{v[0]*100/n:.1f} {name}'); p(v,d+1)
    p(root,0)
