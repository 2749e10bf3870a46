# The suites on the fourth release

Models ran these on one machine of 32 cores, mostly at a load average of 50 to 250. The product's code is that of `45806966`; later commits change tests, docs and the load generator.
The [upgrades](upgrade-check-fourth-release.md) and the [promise check](promise-check-new-capabilities.md) were repeated on that commit, and passed.

| Suite | Result |
|---|---|
| The five scenarios at their default counts, three of them on 240 nodes | Passed, one run each |
| `chaos` for 30 minutes | Passed: 300,178 answered operations, and every procedure |
| 50,000 simulation seeds from 500000 | Passed. They had found one bug shortly before |
| 120 reproductions of earlier bugs | 118 passed, two of them only once Debian's nginx had replaced conda-forge's, which did not start |
| 1,270 mutants at `4741c97d` | 1,258 caught, 10 survived, 2 without a result |
| The 40 rows that were new, changed or had survived, at `274601be` | All caught |

## The failed seed

Seed 541044 made a node panic. With all old primaries of a moving partition down, the counter of objects applied the index of a new primary to the old list.
`08ec1e2c` had added that line an hour earlier, and its 300 seeds had passed. No release has it.

## The two reproductions

- One truncates blob files, which containers have replaced. `TestShortContainerDoesNotVoidVotes` does that to a container.
- One expects a lost page of versions to be deletable without `removals drop-lost-pages`. It fails in the same way on `3f63cf64`.

## The mutants

Trying first the tests of the commit that had added each row, with the build cache and the temporary files in memory, brought the full check to under an hour.

| Rows | Why they had survived |
|---|---|
| Two on changes that await quorums | The test killed so many nodes that the missing witnesses gave the same answer |
| `hang-is-probed` | The test passed without the probe, presumably because another read hung |
| `bucket-default-requires-encryption` | The line was redundant, and is removed |
| Six others | No test reached the rule, or only under cluster version 3 |

The two without a result reach the runner's timeout of 10 minutes in `test/cluster`. Each fails its own test when that runs alone. Six rows of `test/simulation` took over 500 s, so a sample of CI that draws one of these can be slow, or time out.
