# A tab that had been paused reordered other tabs' posts

**State:** fixed

**Found** by a model-run tester, in the record of three tabs that were closed and frozen under load.

**Cause.** Tabs took a `BroadcastChannel` to be reliable. Chromium drops the messages that reach a page while its debugger has paused it. It keeps them for a page that it has frozen itself, or that shows a dialog. No other browser was tried.
A host that woke before it was deposed served a tab's later posts, and the missed ones were repeated only with the next host. A tab that missed an event got no more of that stream.

**Fix.** Each session's messages are numbered. Whoever sees a gap takes no more, and the host makes way. The change of host then repeats all open calls in order, as it always has.
Sending only the missed messages again would have needed acknowledgments and a buffer at each end, for a case that is rare.

**Tests:** the two in `tabs.test.ts` whose names say "has missed".
