# Ring: exact balance against movement

**Problem.** At 1,000 nodes of 24 devices and 2^20 partitions, devices must be within 2% of their weights and a change may
move at most 1.1 times the minimum. The local search met both with one zone. With zones, removing one node moved 1.58 times
the minimum (cold, 10 zones) and 1.46 times (hot, 4 zones).

The zone rule forces the removed node's own zone to refill many of its positions. That zone ends less than 1% above its
share, and the solver then moved other partitions to reach exact quotas.

Removal of one node, single runs on a busy machine:

| Solver | Cold, 10 zones: movement; imbalance; time | Hot, 4 zones |
|---|---|---|
| Direct moves until every quota is exact | 1.576; 0.15%; 25 s | 1.461; 0.61%; 5.2 s |
| Direct moves only for devices outside a tolerance of 1.25% | 1.002; 1.18%; 37 s | 1.019; **2.13%**; 7.9 s |
| Also independent draws for surplus positions, and passes that skip rows which cannot improve | 1.001; 0.99%; 5.7 s | 1.012; 1.37%; 3.2 s |

The last row is the choice. Its two changes were measured together only.

**Wrong guess.** The tolerance alone was expected to be enough. It exposed a bias that exact balancing had hidden: when no
underloaded device fitted, the solver scanned 48 consecutive devices from a random start. A start in a forbidden zone always
led to the first two nodes of the next zone, so removing one *device* left a whole node 1.1% overloaded (now 0.1%).

A new device is still filled to its exact quota. Stopping at the tolerance would leave a hot device 2 of 131 positions
short, which with rounding can exceed 2%.

**Replacement.** A property test showed that replacing a device shifted up to 10 other positions in 5% of 3,000 random
clusters. `Plan` now first tries the plain substitution, and keeps it if one solver round changes nothing.

**Not solved.** One node out of 240 in 10 zones moves 1.30 times the unconstrained minimum in the cold ring. The zone must
take at least two thirds of the node's positions, which puts it 2.5% above its share, so some second moves are unavoidable.
