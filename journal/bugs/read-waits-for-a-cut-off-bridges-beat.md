# A read took over 2.5 s on a bridge that was cut off from the others

**State:** fixed

**Found** by a model-run tester, when CI failed: `TestOneBridgesFaultFailsNoRead` saw a read of 2.508 s, where promise 13 allows 2.5. A later run saw 2.87 s.
The machine's speed was not the cause. On virtual time, 5 of 180 such faults had a read of 2.3 to 2.7 s, and all others stayed under 1.7 s.

**Cause.** The slow reads that were traced belonged to Go peers that had just connected, and had no standby yet. About a second after the cut, their bridge sent a beat that put new standbys off.
A peer took that for a crowd, and so its waiting reads sent no more pings. It learnt that the bridge had lost their homes only from the next beat, 1.6 s later.

**Fix.** A read spares its bridge the pings only if that bridge also says that it is late. The TypeScript client's pings never depended on that beat.

**Wrong guess.** A peer that is told of an election gets no beat out of turn when that has ended, unless it has joined a channel there. Sending one changed nothing: 5 of 180 faults were still slow. It was left out.

**Cost.** A bridge that puts standbys off without being late now gets two pings for a read that waits 1.5 s.

**Test.** `TestAReadLeavesACutOffBridgeThatHasPutOffItsStandby` failed first. With the fix, none of 360 faults on virtual time had a read of over 1.8 s.
