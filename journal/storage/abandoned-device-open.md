# `device stop` succeeded while an abandoned opening held the disk

**Found.** By a model's reading of the code.

**Cause.** A start that gave up on a hung disk released the device's lock, although its opening still ran.

**Fix.** The lock is held until that opening has closed its files. The device then starts, unless an operator has stopped it.

**Cost.** A repeated `device start` waits a minute for that lock before it fails.

**Tests.** `TestStopWaitsForAbandonedOpen`.
