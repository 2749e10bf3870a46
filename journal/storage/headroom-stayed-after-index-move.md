# `headroom` stayed behind when an index was moved

**Found by** a model, by reading.

**Symptom.** After `index/` had moved to an `index_directory` or to another one, a file of up to 2 GiB stayed at the old location, and nothing released it.

**Cause.** The file was beside `index/`. A device does not know its former `index_directory`.

**Fix.** The file is in `index/`, so it moves and is removed with the index. No release has had it at the other path.

**Cost.** A move of the index copies the file.

**Test.** `TestHeadroomMovesWithIndex`.
