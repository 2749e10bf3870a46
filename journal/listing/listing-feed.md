# A listing shard acknowledges from memory

## Problem

Clients expect to list an object as soon as its PUT returns. The index entry is in another partition
than the object, and a PUT must succeed while that partition is unavailable.

## Options

| Option | Added to a PUT | Added to a listing |
|---|---|---|
| Commit the entry before the answer | A round trip and a second quorum write with its fsync | Nothing |
| Feed in the background only | Nothing | Misses recent writes |
| Send the key as a hint, and feed in the background | A round trip, and each key travels twice | A quorum read per hinted key |
| Send the entry, acknowledge from memory, commit in batches | A round trip without disk access | One commit, shared by concurrent listings |

## Choice

The last. The message that makes the write visible is also the feed, and hundreds of entries share
one proposal. The cost is that the sender keeps each change until it is durable, and that a shard's
crash hides up to 200 ms of writes until they are resent.

Observations are cached per shard. A cache per index partition would save the extra read on a node's
first write to a bucket, but it is unsafe: a tombstone can be reclaimed in one partition before a
split moves its range to another, whose older observation would then admit the stale update.

## Wrong guess

Repeated updates were assumed to be rare, and each one recounted a segment of 256 records. A new
coordinator repeats every change since the last checkpoint, so on real processes they are the
majority after a fault. A repeat now costs one lookup, and republished keys wait while a shard
reports congestion.
