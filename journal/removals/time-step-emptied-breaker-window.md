# A time step emptied the breakers' window

**Found.** By a model's reading of the code, and confirmed on the state machine: after `time step`, a mistake got a second hourly limit, and
`revoke-after` and `node-out-after` ended at once.

**Cause.** All three compared cluster times without subtracting the time gaps.

**Fix.** From cluster version 3 they subtract them. Days still follow cluster time, as due times do, so a step past midnight begins a new daily limit.

**Cost.** An outage of the controllers lengthens the window and `revoke-after` by its duration.

**Tests.** `TestTimeStepKeepsTheBreakerWindow`, `TestTimeStepShortensNoNodeTimeout`.
