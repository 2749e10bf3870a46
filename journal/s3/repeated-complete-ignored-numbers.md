# A repeated Complete ignored the part numbers

**Found by** a model's reading of the code.

**Symptom.** A Complete of a closed upload succeeded with the right ETags under wrong part numbers.

**Cause.** It compared only the combined MD5.

**Fix.** It also compares the numbers with the manifest, and otherwise answers `NoSuchUpload`.

**Cost.** A repeated Complete reads the manifest.

**Tests.** `TestRepeatedCompleteNeedsSamePartNumbers`.
