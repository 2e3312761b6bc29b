# Tabs that are paused

**The problem.** Model-run testers showed 14 bugs of shared tabs. The project's tests paused pages with the debugger, which drops
their messages. A page that is busy or stopped gets them late instead, and that gave two hosts at once, and calls that were
repeated long after they had been made.

**The design.**

- Every message of a session names its host's term, and both ends ignore the other terms.
- A write that meets the fence closes all of the host's sessions before anyone hears of its error. The host then makes way.
- A call says when it was made, whether it is late, and whether an earlier host had it. Hosts keep a ledger in the storage: when each
  post failed. Only a repeated call reads it. A tab that starts alone clears it.
- A late write to state gets a number just before those that were called later, and is then a repeat like any other in
  [the order of writes](order-of-writes.md). For that, a tab's write has a row there from its call until a later one is saved.
  We first kept those calls in the ledger, and failed the late write. That [guessed at outcomes](bugs/tab-repeat-supersedes-newer-write.md).
- A repeat that enters anew is in doubt, so it is never called cancelled.
- Tabs keep the host's grant in memory. A host that is offline holds a Web Lock that says so, which a frozen one keeps.

**What lost, on paper.**

| option | why not |
| --- | --- |
| Each tab stores its own calls, and the host takes them from there | A tab that freezes in that write blocks all others, and the inbox must share a transaction with the outbox. |
| Store each tab's last call, and fail a repeat that has left the outbox | An ordinary change of host would often end a saved post as "maybe saved". |
| Store `disconnect` | Two tabs that a browser restores together would take it for their own, and stay offline. |
| Give a closed subscription's event up at once | A handler that closes its own subscription would get the event again after a reload. |

**What it costs.** Four small puts and two removals with each write to state, of which one each is for hosts of 0.11.0, and one write for each failed post. Calls go by the device's
clock, so a step of that during a pause can make a late write win or yield wrongly. Posts of two tabs have an order only once a
host has stored them.

**Tests.** `tab-turns.test.ts` runs the real tabs over a model of Web Locks and BroadcastChannel, in which a paused page gets its
messages late. Thirteen of its 14 tests failed before the change. The other guards a case that held.
