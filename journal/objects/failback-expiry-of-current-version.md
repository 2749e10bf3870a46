# A failback trashed the current version

**Found by** a model tester.

**Symptom.** A client of the new primary deleted a bad version, so the good one was current. The old site expired the good one as noncurrent, and the failback applied that. The key was empty at both sites.

**Cause.** A mirrored expiry was applied like a client's DELETE, and the mark of an expiry was as final as that of one.

**Fix.** An adopting primary ignores mirrored expiries, and suspends its rules. A mark states whether this site has expired the version: a replica fetches such a version again,
and so does a primary if it is the other site's current version and is not due as that.

Ignoring every expiry would revive an object whose client's delete marker had expired too before it was replicated. So a message names the key's latest write if that has expired,
and a primary that has never had it applies the expiries. In the other direction, a version that would become current above an expired write is a conflict.

**Cost.** The former primary transfers again what it has expired since the sites diverged. A mark's entry grows by 2 bytes, or by 10 for an expiry.

**Test.** `TestFailbackKeepsVersionThatIsCurrentAtEitherSite`, `TestFailbackKeepsDeleteWhoseMarkerHasExpired` and `TestAdoptionRevivesNothingBelowExpiredDelete`.
