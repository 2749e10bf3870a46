# The hourly and the daily limit added up

**Found.** A model tester added one rule to a bucket in which a third of the matches were overdue and the rest had just fallen due. It expired
2,939 objects under a limit of 2,000. A model's reading of the code showed the same for scheduled expiry followed by a purge.

**Cause.** Scheduled expiry counted against the hourly limit only up to the volume of the overdue expiry, and not at all beside a purge.

**Fix.** From cluster version 3, everything in the window shares the larger of the hourly limit and what was left of the daily limit when
the window began. Only the current day's scheduled expiry counts, so each midnight still opens a daily limit.

**Cost.** A large purge within an hour of a large scheduled expiry trips the breaker.

**Rejected.** Counting the whole day's expiry would leave almost nothing for a purge at noon. Counting all scheduled expiry of the
window trips every steady rule when `lifecycle-day` is short.

**Test.** `TestHourlyAndDailyLimitsDoNotAddUp`.
