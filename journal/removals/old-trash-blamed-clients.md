# A restore blamed clients for the lag of cluster time

**Found by** a model tester.

**Symptom.** Under 20e8039, a purge ran after a controller outage of 30 s. After the upgrade, `trash restore` restored nothing, named "later writes or deletes by clients" as the reason, and exited with 0.

**Cause.** It compared the record's reference time with the cluster time of the removal, and took any difference above 10 s for a DELETE.

**Fix.** Such versions are [unverified](old-trash-revived-delete.md): the command says what is unknown, names the keys and `--undelete`, and fails.

**Failed attempt.** A full restore would need proof that the last write was the removal. `Record.Revision` is zero after a node's write, but also after a re-proposal,
or after an `empty-trash` that follows a client's DELETE. Such a record equals one from a lag, so the two cannot be told apart.

A second model checked this against the source of 20e8039, and found no other evidence:

- The removal log has reference times, but stamps an outcome when its batch is stored. A pause makes that late by any amount, which would hide a DELETE.
- An expiry and a client add a marker through the same `deleteCurrent`, and the next write of a node clears `Revision`. The log names the expired version,
  not the marker, so it cannot rule out that a client replaced the marker.

Any rule that restores these keys thus also revives some that a client deleted.

**Cost.** The operator must decide.

**Test.** The cases with a lag in `TestRestoreOfFormatVersion1`.
`TestRestoreOfFormatVersion1AfterLag` and `TestRestoreOfFormatVersion1WithExpiryMarker` assert the limit.
