# A gateway's crash left a part uncounted

**Found by** a model's reading of the code.

**Symptom.** A part could exist without counting in usage and quotas.

**Cause.** UploadPart updates two records. It committed the part first, and then added its size to the key's record.

**Fix.** The order is reversed: the size counts once the bytes are stored, before the part commits.

**Cost.** A part that fails between the two updates counts until its upload closes, as a replaced part does.

**Test.** `TestInterruptedPartIsNeverUncounted`.
