# A write started after its deadline

**Found by** a model, by reading, and shown in the simulation.

**Symptom.** A write that reached its coordinator after 17 s was proposed after 23 s, although none may start after 20 s.

**Cause.** The coordinator checked the deadline only before `confirmAccesses`, which takes a round of up to 10 s for each tenant and revision.

**Fix.** It checks the deadline again before it proposes. Those rounds stay serial: they can now delay or refuse a write, but not start it late.

**Cost.** The writes that share a proposal with an expired one get 503 too.

**Test.** `TestWriteDoesNotStartIfItsDeadlinePassesDuringTheConfirmation`.
