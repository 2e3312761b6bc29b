# The audit took a bridge for frozen before it had stopped

**State:** fixed

**Found** by the audit's `mixed`, with seed 9401 on busy cores. Three acks named a bridge 4 to 5 ms after its SIGSTOP, and none did in the 3.2 s that followed.

**Cause.** The audit began the window in which no ack may name that bridge as soon as it had sent the signal. Threads run on until one of them is scheduled to take it.

**Fix.** It waits until every thread has stopped, as the other suites do. The check and its limits are unchanged.
A model-run tester who had not written the change checked the record, and found the old form wrong and the new one as strict.
