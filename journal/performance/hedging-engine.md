# One hedging engine

## Problem

The register and the blob client each had an engine for parallel requests. Both tracked pending and late requests, ran a
hedge timer, fed a `Hedge` and suppressed wake-ups, with small differences that nobody had chosen. Tuning the request path
would have meant doing everything twice. The tree also had two coordinator callers, about twelve backoffs and five lists
of retryable codes.

## Options for the engine

1. **One engine with a selection interface**, which the register and the blob client implement. The register selects
   voters, the writer assigns fragments to positions, and the reader asks one device for several fragments. The interface
   would have had a method for each difference. Not built.
2. **The register's design for both**: each reply's callback updates the states and evaluates the completion under a mutex.
   The reader verifies checksums of megabytes while it plans, which cannot run in a callback or under that mutex. Not built.
3. **A mechanism below the three policies** (chosen). `Fanout` owns the requests, the timer, the latency samples and the
   wake-ups. A callback only stores its result. States change on the calling task, inside `Wait`, so the policies (`Round`,
   `extentWriter`, `extentReader`) take no lock. To wake only once, the task tells `Wait` a lower bound of the replies that
   it still needs.

I first planned to wake on every reply once any request is late, as the blob engine did. With a device that is marked
slow, that is three wake-ups in every round instead of one. The explicit bound has no such case.

## Measurements

A stub transport answered from a second goroutine, with `GOMAXPROCS=1`, three alternating runs of 0.3 s each. The numbers cover
the whole client call. The machine had a load of 55 on 32 cores, so the times show no difference beyond the noise.

| Call | Allocations, old and new | Bytes, old and new | Old, µs | New, µs |
|---|---|---|---|---|
| `Read`, hot | 21, 16 | 1,864, 2,144 | 4.2 to 5.8 | 4.9 to 6.7 |
| `Read`, cold | 27, 21 | 2,328, 2,848 | 5.1 to 7.5 | 5.0 to 8.2 |
| `UploadBytes`, hot | 21, 17 | 2,697, 2,713 | 6.6 to 9.2 | 7.2 to 9.2 |
| `UploadBytes`, cold | 41, 29 | 7,655, 7,336 | 12.4 to 19.5 | 16.3 to 18.9 |

Each request saves one closure, because the engine calls `Transport.Send` instead of `Method.Send`. The slots of a hot
partition are part of the `Fanout`, which costs more bytes than it saves. Both old engines already had one timer and one
wake-up in a round without faults, and `TestRound` now holds that.

What remains for each round is the `Round`, the signal, the timer of `Signal.Wait` and one closure for each request. A
global pool of timers would cross the bubbles of `testing/synctest`, which forbids that. A pool of whole `Fanout`s with
preallocated callbacks would remove the rest, but needs a reference count, because late replies outlive the round.

## Differences that were removed

- A register request now becomes late after the hedge delay. Before, any wake-up without a new request replaced its timer
  with one of 25 ms.
- A round to fixed targets with a further condition fails as soon as a target refuses. It used to wait up to 2 s for nothing.
- The blob client learns of a newer Map also from a refusal that arrives after the transfer has finished.
- The register's callers keep the cached coordinator after an overload, a stale Map, a conflict or a permanent error, as the
  listing always did. The listing forgets a failed coordinator at once instead of at its next attempt.

## Backoff and retryable errors

`sched.Backoff` has no state, because half of its users already count their failures and some store the count. `rpc.Retry`
maps each code to one kind of failure, and each caller names its kinds. One list for all would have been wrong: a gateway must
pass an overload on at once, a blob transfer has a handoff for an unreachable device, and a controller's conflict is final.
The growing interval between the pings of a silent connection stays in `rpc`, since it repeats no failed operation.
