# A second response of a handler could answer another request

**Found by:** a model, by reading the code. No handler is known to respond twice.

**How it showed.** Only in the test below: the second response was accepted while a later request was open.

**Cause.** Request objects were pooled together with their `respond` function, so the guard against a second response was reset on reuse.

**Fix.** The two pools are deleted, and a second response always panics. Cost: about four small allocations for each request.

**Test.** `TestSecondResponseAnswersNoOtherRequest`.
