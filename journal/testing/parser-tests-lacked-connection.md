# Parser tests read bodies without a connection

**Found by** one run of `.ci/run`, in which `TestMalformedChunksFail` panicked.

**Cause.** The parser tests built an `Exchange` without a connection. A read that takes over 1 ms now uses it in `offsetPauses`. The server always sets it.

**Fix.** The tests set one. With that threshold lowered to 1 ns, they panicked before and pass now.
