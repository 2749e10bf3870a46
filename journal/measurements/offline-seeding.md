# Seeding 1.2 billion objects offline

**Problem.** No run had both many nodes and many objects. At the 25,000 PUT/s of the archive, 1.2 billion PUTs take 13 hours.
[seeding.md](../../docs/seeding.md) describes the result.

## Roofline

One of 240 nodes holds 10.5 million replicas, 18 million fragments, 18 million records and 15 million listing entries. The estimate was 9 GB and 200 core-seconds.

| One node of the real layout, 4 threads, on a machine with a load average above 60 | CPU seconds | Of which hashing, wall seconds | Size | Peak memory |
|---|---|---|---|---|
| The state machine evaluates every PUT and listing entry | 493 | 21 | 8,177 MiB | 1.3 GiB |
| It evaluates one PUT per bucket, as a template | 353 | 42, at a higher load | 8,083 MiB | 1.3 GiB |

Each row is one run, with its own hash secret. `Machine.Apply` with its encoding of the command was 46% of the first profile.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| How a node finds its keys | It hashes all 1.2 billion names, without an allocation, and keeps 8 bytes for each of its own | Names that encode their partition: the hash is keyed and has no inverse, so each name needs a search, and a generator could not compute it. Sharing the work among nodes needs communication. Neither was built, because hashing is a fifth of the time |
| How the bytes reach the device | Sorted tables, which Pebble ingests into its last level before the identity file appears | Ordinary commits cost 61 µs per replica [at this density](../storage/storage-density.md), which is 1,700 core-seconds |
| Which versions the records get | A ballot of epoch 0, below a checkpoint of that ballot | The first ballot of epoch 1 would be the exact state of a real cluster. But a seeded device that joined unseeded ones later would then make their first writes void |
| How replicas agree on the ciphertext | The data key, nonce and blob ID are a hash of the cluster's secret, the dataset and the object's number | One data key for all objects would repeat GCM nonces, and compress better than real records |
| When it may run | Only before the first start of any device | Seeding beside existing data would need a protocol with the live voters |
| Whether the first survey is skipped | No. Its `ok` is the product's own evidence that all copies exist | It cost 54 µs per object on 14 local nodes, nodes and daemons together, so about 270 core-seconds per node |
| What a generator remembers | The keys that it has written. A read creates a history and drops it again | 56 bytes for each of 40 million keys are 2.2 GB per generator, and as much again in its state file |
| How memory is limited | A file on a tmpfs takes the rest | A cgroup moves the processes out of the one in which their supervisor finds them |

A Zipf distribution over 28 million keys sends half of the requests to 10,000 keys, which stay cached. So `hotspot` is uniform except for a tenth.

**What flatters a seeded cluster.** Its index has one level, and its bodies are in the index. Its listing shards are compacted, and have no log to replay.
