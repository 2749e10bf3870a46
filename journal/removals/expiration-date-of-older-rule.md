# A time step still advanced the date of a rule from an earlier release

**Found by** a model tester.

**Symptom.** After an upgrade, wrong clocks and `time step 96h`, a new object expired days before the `Date` of its rule.

**Cause.** [The gaps count from the time at which the rules were set](expiration-date-after-time-step.md), which earlier releases did not store.
By reading, setting the rules again after the step also moved that time past the gap.

**Fix.** Rules without that time use the creation of their bucket. New rules keep the time of the previous ones if both have the same expiration date.

**Cost.** Earlier outages of the controllers delay such a date by their length. Deleting the rules and setting them again ends that delay.

**Tests.** `TestStepAdvancesNoExpirationDate/rule_of_an_earlier_release` and `TestUnchangedDateKeepsStoredAt`.
