# Thousands of headers made one request expensive

**Found by** a model's reading of the code.

**Symptom.** A request with 3,000 empty headers and 500 signed names took 18 ms and 400 KB to verify, on a busy machine. The suspected query parameters were not the cause: they are limited to 128.

**Cause.** Each signed name scanned all headers, and only their total size was limited.

**Fix.** Above 32 headers, the verification sorts them once. More than 1,024 get 431.

**Cost.** Requests with more headers are refused.

**Test.** `TestHeaderIndexVisitsEachHeaderOnce`, the table of refused requests in `http1`, and `TestGateway/query-limit`.
