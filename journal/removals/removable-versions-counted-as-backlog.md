# A steady rule's delete markers counted as a backlog

**Found.** A model tester ran `NoncurrentDays=10` with `ExpiredObjectDeleteMarker`. The cluster's breaker tripped on the first day.

**Cause.** A marker's due time was its creation, although it could go only after its last version, 10 days later. It therefore had the hourly limit.
The same held for a version that a retention or `NewerNoncurrentVersions` had kept.

**Fix.** From cluster version 3, the due time that the breakers see is no earlier than the key's latest trash entry, the end of the retention, or the
write that took the version beyond the rule's count. When a version expires has not changed, and nothing new is stored.

**Limit.** A record does not say when a client lifted a legal hold, added a matching tag, or deleted the last version behind a marker. Those expiries
still have the hourly limit, as does a marker whose key's trash was emptied before the next scan.

**Test.** `TestVersionIsDueWhenItBecomesRemovable`.
