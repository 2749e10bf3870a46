# A copy sent no keep-alive while it waited for memory

- **Found by** a model.
- **Cause.** The keep-alive began after that wait of up to 20 s, and the AWS SDK for C++ gives up after 3 s.
- **Fix.** For that SDK it also covers the wait. Other clients outlast 20 s, and keep getting a refusal with status 503.
- **Cost.** After 1.5 s, that SDK gets the refusal as 200 with `<Error>`.
- **Limits.** The earlier wait for slots, of up to 5 s, is still silent.
- **Test.** `TestDelayedRequests/cpp-memory-wait`.
