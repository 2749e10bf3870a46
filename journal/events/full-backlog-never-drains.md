# A full backlog never drained

A model tester found it on real processes. After an outage, a healthy receiver got the same events and a new gap record every 5 s, for as long as writes
continued.

**Cause.** The limit counted the delivered part of the current window as backlog. Discarding it moved the head, which dropped the window's progress.

**Fix.** The limit counts only undelivered events. An excess is cut from the oldest undelivered events of the window, and joins the gap before it leaves memory.

**Cost.** The shown backlog can exceed the limit by one window of 4,096 events.

**Tests.** `TestFullBacklogDrainsWhileWritesContinue`.
