# A test lost its ports while it waited for processors

**Found by:** A model tester.

**How it showed.** `TestEarlierFormatsOpenWhole` failed with "address already in use" after 90 s on a shared machine.

**Cause.** `FindFreePorts` reserved a range for one minute, and a test can wait longer for its turn. Which process took the port is unknown.

**Fix.** The reservation lasts until the caller's context ends.

**Test.** `TestPortsStayReservedUntilTheContextEnds`.
