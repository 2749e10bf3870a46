# Policy conditions did not see what a request does

Model testers passed a denial of `UNSIGNED-PAYLOAD` with a presigned URL and a limit on `s3:max-keys` with an empty value, and got 404 instead of 403
with an owner's key that may not list. A policy that requires `s3:if-match` denied DeleteObjects entries with an ETag. One also read that a policy
variable with a JSON escape is not refused.

**Cause.** The keys held the raw header or parameter. Only other tenants were checked for the right to list. The check for variables read the
undecoded policy.

**Fix.** The keys hold the values that the operation uses, the owner is checked under a policy, and a new policy is checked after decoding.

**Cost.** One more policy evaluation for an owner's read in a bucket with a policy.

**Test.** `TestGateway/condition-values`, `owner-absence`, `entry-etags` and `policy-variable`.
