# A saved object answered 503 permanently after the loss of two nodes

**Found by** a model tester, on five real nodes. An acknowledged record was proposed again twice. The second version was chosen, and the third reached one disk.
A settlement made the first and the third obsolete, and the two other holders of the second were lost. The key answered 503 even after `device declare-lost`.
A first write that had failed under two ballots also blocked its key, and its partition's moves.

**Cause.** A re-proposal stored only the first version of its contents. With two obsolete ranges, nothing showed whether a version between them had the same contents.
It also dropped the mark that the key had been absent. No rule ended the wait.

**Fix.** A re-proposal stores its lineage: each earlier version that it descends from and the first one's mark, or that its contents are known to be chosen.
A coordinator repeats the highest record of a quorum, so every chosen version below a re-proposal is in its lineage, and a settlement leaves the latest chosen one out of its ranges.
So the write has failed exactly if the whole lineage is obsolete. Only then does the mark make the key absent.
Without a lineage or a predecessor, the key waits until every absent voter is declared lost, and the write is then completed.

[An earlier attempt](../testing/review-of-the-testers-fixes.md) kept `ReplacesAbsentKey` itself in re-proposals. The refutation of a proposal also reads that field, so the lineage has its own.

**Cost.** One byte in each record, and up to 16 versions in a re-proposal, from cluster version 5. `device declare-lost` can complete a write from before a revocation, and says so.

**Tests.** `coordinator_lineage_test.go`, `TestObsoleteReproposalIsReplacedByPreviousState`, which was an expected failure, and `TestDecideProposal`.
`TestReproposalInSecondObsoleteRangeWaitsForVoterThatIsOut` now runs at cluster version 4, whose records have no lineage.
