# A busy tab's write was dropped because another tab had repeated an old write, or cancelled one

**State:** partly fixed

**Found** by a model-run tester that was trying to break the fix of [woken-tab-overwrites-later-write](woken-tab-overwrites-later-write.md), in Chromium.

**Cause.** Tabs had an order of writes of their own, in their ledger. It counted every call as a later write, whatever became of it.
A first fix took out the calls that had written nothing. That left those with no outcome yet, those that got it under a later host, and repeats.
And a late write that did enter counted as the newest, so a later write's repeat was called saved and dropped.

**Fix.** A late write [takes a number between the others](../paused-tabs.md), by the time of its call.
It then waits for later writes, and names those in doubt to its home, as any repeat does. If one is saved, it succeeds without writing.

A write that a new host finds in the outbox had counted as saved with any salt. So the repeat of a long-saved write passed for a new one.
Now it counts only with the salts that it can have had, if its record is older than any renewal of them.

We first deleted the ledger's rows of writes. A reviewer then had a late write overwrite a later one when the host changed release. So a host still writes those rows, and heeds the ones that a host of 0.11.0 has left. Beside such a host the old bug remains, since its row does not say what became of the write. That ends once its tab has reloaded.

**Cost.** Three more small puts for each of a tab's writes. A new host loads two rows for each entry that the tabs
have written since one was last alone. A row has one more field, which 0.11.0 ignores.

**Tests.** Those that begin "a woken tab's write" in `tab-turns.test.ts`, `old-hosts.test.ts`, and "a restored repeat of an old write …" in `write-order.test.ts`.
"a late write does not yield to a later one that a host of 0.11.0 has noted, and that was never saved", in `old-hosts.test.ts`, is expected to fail. It has the row that a host of 0.11.0 leaves, and does not run that host.
