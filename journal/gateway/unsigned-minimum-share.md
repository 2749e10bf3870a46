# One tenant's downloads excluded other tenants' public downloads

**Found by** a model tester. With 64 unsigned and 13 signed slow downloads of one tenant, an unsigned GET of another got `SlowDown`.

**Cause.** Once signed requests had used the capacity above the signed reserve, the share of every unsigned account was 0.

**Fix.** An unsigned account may always hold 1/32 of the free capacity or of the signed usage, whichever is smaller.

**Cost.** Each such account can take 1/32 of the remaining reserve. A larger unsigned request still waits.

**Tests.** `TestSignedAndUnsignedRequestsLeaveCapacityForOtherUnsignedAccounts`.
