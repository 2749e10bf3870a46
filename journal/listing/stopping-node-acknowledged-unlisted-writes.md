# A stopping node acknowledged writes that no shard had

- **Found by** a model tester, once, while a node went back to the second release. A model then reproduced it without that release, in 3 of 16 graceful restarts under load.
- **Symptom.** The listing directly after an acknowledged write lacked that write.
- **Cause.** `Feeder.Close` answered the writes that still waited for their shards with success, as it did all later ones.
- **Fix.** They get no answer. When the node exits, their gateways repeat them at the next coordinator, which feeds the record before it answers.
- **Rejected.** Answering 503 would make a rolling restart cause client errors.
- **Cost.** Those writes need another attempt. A node of the second release keeps the bug until it is upgraded.
- **Test.** `TestClosedFeederAcknowledgesNoUnlistedWrite`.
