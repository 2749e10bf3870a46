# Idle unsigned forms blocked all form uploads

A model tester opened 3,072 POSTs without a body. Every tenant's signed forms got `SlowDown`. A model's reading had also found that connections were
unlimited.

**Cause.** The fields of every form were read under the one account of unsigned requests.

**Fix.** Fields are read before admission, like headers. A limit of 8,192 connections bounds both: a new connection closes an old one without an
admitted request.

**Cost.** Above that limit, idle keep-alive connections are closed early.

**Test.** `TestGateway/idle-forms`, `TestGateway/connection-limit`.
