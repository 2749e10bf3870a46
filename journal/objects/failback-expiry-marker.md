# A failback hid a newer version below an expiry's marker

**Found by** a model tester.

**Symptom.** One site expired a version while the other had a newer one. After the failback both answered 404, and the rule then removed the newer version at both. It happened in either direction.

**Cause.** A marker was inserted by its date like a client's DELETE, and a version by its date below a marker that was meant for an older one.

**Fix.** An arriving version never lies directly below a local expiry's marker. It goes above it, which is a valid history and removes nothing.
Messages and listings state which markers are expiries. An adopting primary declines those, and queues their removal for the other site.

**Failed attempts.** None was built. A model reviewer had proposed to drop the local marker, which would be a removal without a permit.

**Cost.** An object that only the former primary had expired is visible again until the rules of the new one expire it. The site protocol has a new field.

**Test.** `TestFailbackDeclinesExpiryOfFormerPrimary`, `TestAdoptedVersionLiesAboveExpiryOfNewPrimary` and `TestSimulationWithDivergedHistories`, of which 6 of 8 seeds fail in the fourth release.
