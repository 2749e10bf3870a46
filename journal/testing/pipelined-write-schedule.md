# A test's reads caught up across its fault

**Problem.** `TestWritePipelinedBehindLongDownload/earlier-suspension` failed once on a loaded machine, in unchanged code.

**Wrong guess.** `measureSuspensions` reads two clocks one after the other. But its error is at most the preemption between the reads,
and would have to reach a second. 120 runs on two contended cores did not fail.

**Cause.** The client reads on a fixed schedule, injects the suspension at its 5th read and sends the write after its 15th.
If the first byte of the download is 500 ms late, those reads all run at once, and the suspension and the write fall between two samples of the server.
The server then cannot tell which came first, and correctly refuses the write. The test's measure of the host's delay is 0 by its end, so it does not repeat the run.
A sleep of 500 ms in the handler gave the failure in 3 of 3 runs.

**Options.** Counting that delay as the host's would allow more repetitions, and so weaken the test. Instead the schedule restarts at the fault,
so that the intended 10 read intervals always separate it from the write. The limits and expected answers are the same.
