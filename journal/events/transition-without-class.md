# Transition events lacked their class

A model tester found it on real processes. The record had no `lifecycleEventData`.

**Cause.** The outbox did not store the class.

**Fix.** From cluster version 5 it does, and the record has `destinationStorageClass`.

**Cost.** One byte for each other event.

**Tests.** `TestTransitionEventNamesItsStorageClass`.
