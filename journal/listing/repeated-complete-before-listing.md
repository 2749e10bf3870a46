# A repeated CompleteMultipartUpload succeeded before its key was listed

- **Found by** a model tester, in 6 and 10 of 32 attempts with 100 ms of packet loss.
- **Cause.** The repetition was answered from a read, while the first request still waited for the index.
- **Fix.** It sends the coordinator a command without effect, whose answer waits for the index as that of a repeated DELETE does.
- **Cost.** One more request for a repeated completion.
- **Test.** `TestRepeatedCompleteWaitsForIndex`.
