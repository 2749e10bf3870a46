# One label made ListAccessKeys unreadable

**Found by** a model tester.

**Symptom.** A key whose label had U+FFFF made that response invalid XML for its whole tenant.

**Cause.** The catalog refuses only control characters.

**Fix.** CreateAccessKey refuses U+FFFE and U+FFFF. Responses show them as U+FFFD in a label that is stored already, because the controllers' released checks cannot change.

**Cost.** None.

**Test.** `testKeyLabelsAreValidXML`.
