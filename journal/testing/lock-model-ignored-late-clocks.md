# The simulation's model refused a lock that late clocks had prolonged

**Found by** a model, in seed 100142 of `TestSimulationWithReplication` at that commit.

**Symptom.** The history of a key was not linearizable: a DELETE got `AccessDenied` two seconds after the retention's date.

**Cause.** The controllers' clocks had just gone back by 3.8 s. By design a retention lasts until both cluster time and those clocks have reached its date, and the model knew only the former.

**Fix.** The model permits the refusal until both have. Its check that no lock ends early is unchanged.
