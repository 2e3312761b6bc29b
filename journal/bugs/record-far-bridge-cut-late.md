# Over 280 ms round trips, a bridge that was cut off from the others made delivery take 5 to 8 s

**State:** fixed

**Found** by a model-run tester of the clients' records, on the real programs. Its script raises the round trip after the bridges have started, and then cuts one off five times.

**Cause.** Two things, neither of which takes any overload.

- A peer stayed up to 2.5 s with a stale bridge that might only be overloaded, whatever its move would then take. The TypeScript client did too.
- A way that had grown longer passed for a queue for minutes, so idle bridges put their beats off, and their peers gave them all of those 2.5 s.

**Fix.** Four round trips come off the 2.5 s. In Go that is the round trip without queues, which rises by only 1 ms a second, or overload would shorten the patience that is meant for it.
And a bridge takes a delay for the way itself once 75 counts in a row, 15 s, are within 10 ms of each other.

| the script's slowest delivery in each cut | cuts | over 5 s |
| --- | --- | --- |
| Before: 4.9 to 6.6 s | 5 | 4 |
| With only the first fix: 4.1 to 5.2 s | 5 | 1 |
| With both: 2.4 to 4.4 s | 15 | 0 |

A level of 5 s was tried first, and took the even queue of `TestAQueueLowersWhatASeatSendsAndAllows` for a way.

**Cost.** Far peers leave overloaded bridges up to 1.3 s sooner, and TypeScript clients 1.5 s. A real queue that stood level for 15 s would be forgiven; that was not tried on overloaded machines.
A longer way with over 10 ms of jitter passed for a queue for minutes, which is [a bug of its own](regress-far-cut-late-with-jitter.md). A Go peer whose own way has just grown keeps its old patience for as long.

**Tests.** `TestAFarPeerLeavesAStaleBridgeInTimeForItsMove`, `TestAWayThatHasGrownLongerIsNoQueue`, and "a far client leaves a primary that keeps turning stale in time for its move". The TypeScript client was not run over a long way.

**Since then.** In place of `TestAQueueLowersWhatASeatSendsAndAllows` there is now `TestAQueueLowersWhatASeatSendsAndCallsBack`.
`TestAFarPeerLeavesAStaleBridgeInTimeForItsMove` and "a far client leaves a primary that keeps turning stale in time for its move" went in ba78df10, when the seats began to say whether a bridge is slow or gone.
