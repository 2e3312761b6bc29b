# Tabs that shared a client kept deleted text, dropped a deletion, and stayed stalled

**State:** fixed

**Found** by a model-run tester who read the code, and then reproduced each case in Chromium.

| what went wrong | cause | fix |
| --- | --- | --- |
| `stored` gave a deleted message's text to a tab that had been told of the deletion. | Only the storing tab's subscription erased, and that tab was frozen. | A deletion is erased from the storage before any tab is told. |
| A `delete` that was followed at once by `close` was rejected. | `close` waited only for posts and writes to state. | It waits for deletions too. |
| After a change of host, a subscription never got `resumed`, and a watch got `stalled` twice. | Only the old host knew of the stall. | Each tab remembers what it has been told. |
| A signal was given to the next host too, so it could be heard twice or late. | Every open call was repeated. | A signal goes to the present host or to none. |

**Test.** `tabs.test.ts` has a test for each row, which failed first.
