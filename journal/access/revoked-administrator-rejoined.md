# Empty controllers served a revoked administrator

**Found.** A model tester created a token with revoked credentials during the restore runbook. The new identity outlasted the restore.
A model's reading found that `cluster init` and the restore of an altered backup gave the same access.

**Cause.** Controllers without a catalog know no revocation, and a new cluster needs tokens before it has one.

**Fix.** Without a catalog, tokens and initialization need proof that the caller has the authority's key, with which it could issue any
certificate anyway. A restore needs that proof or the newest catalog of the nodes, and is refused if that catalog revokes the caller.

**Cost.** Before `cluster init`, only an administrator with `authority.pem` can create tokens. Every restore fetches one catalog from a
node.

**Rejected.** Revoking at the restore what was issued meanwhile: a controller token also yields the authority's key.

**Tests.** `TestEmptyControllersServeOnlyAHolderOfTheAuthority`.
