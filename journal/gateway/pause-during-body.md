# A pause during a body escaped the age limit

**Found by** a model's reading of the code.

**Symptom.** A request whose remaining bytes arrived after a long pause of the gateway counted as recent.

**Cause.** Those bytes reset the idle time of the connection.

**Fix.** The server samples its clock every second. A gap of over 25 s expires all writes in progress.

**Cost.** Such an upload gets 503 even if its client still waits.

**Tests.** `TestPauseDuringBodyExpiresRequest`.
