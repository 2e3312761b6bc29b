# Clocks that were ahead made all bridges forget revocations

**State:** fixed

**Found** by a model-run tester. Two of three bridges' clocks were two hours ahead for 90 s. When they were right again, about ten of sixty revoked users posted with their old grants.

**Cause.** A ban left memory once the network's time had passed its end, but that time can go back. A ban that arrived meanwhile was dropped too.

**Fix.** A ban that seems to have ended is shelved. It does not count and is not compared, but when the time goes back it is enforced and passed on like a new one.
It leaves memory when it leaves the files, a day after its end. The time that this goes by now moves at most two hours in an hour, so a leap of the clocks trims nothing.

**Cost.** An ended ban stays in memory for about a day longer.

Letting ended bans go on counting would have been simpler. But that would keep out a user whose grant is meant to outlast the revocation.

**Test.** `TestARevocationOutlastsClocksThatWereAhead`, which failed first. No test covers the bound on trimming.
