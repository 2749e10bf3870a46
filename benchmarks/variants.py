import collections, os, re, sys
c = collections.defaultdict(collections.Counter)
for name, sign in ("0", -1), ("1", 1):
    for kind, variant, value in re.findall(r'kind="(.*?)",name="(.*?)"} (\S+)', open(f"{sys.argv[1]}/{name}").read()):
        c[variant][kind] += sign * float(value)
print("variant ops/s us/op requests/op batching suspended p50 p99 p99.9")
for variant in os.environ["CPU_VARIANTS"].split():
    v = c[variant]
    def get_percentile(share: float) -> float:
        total = 0
        for index in range(400):
            total += v[str(index)]
            if total >= share * v["ops"]:
                break
        return (index + 1) / 2
    print(variant, round(int(os.environ["N"]) * v["ops"] / v["seconds"]), round(1e6 * v["cpu"] / v["ops"]), *(f"{x:.2f}" for x in (v["requests"] / v["ops"], v["batching"] / v["seconds"], v["suspended"] / v["seconds"])), *map(get_percentile, (.5, .99, .999)))
