# The console showed an old pause state and dropped login links

**Found by:** A model tester.

**How it showed.** After a reload, a confirmed pause showed as "running" for 2 s. A new link did nothing in a tab with an old login. A double click on "Log in" threw an exception.

**Cause.** Only the page remembered the confirmed change. The page ignored a link whenever it had a session, and set up the dashboard after each login.

**Fix.** The server overrides samples from before the change. A link replaces the stored session, and the dashboard is set up once.

**Test.** `TestConfirmedPauseOverridesOnlyEarlierSamples`, `TestBrowserLogsInTwiceAndReplacesAnOldSession`.
