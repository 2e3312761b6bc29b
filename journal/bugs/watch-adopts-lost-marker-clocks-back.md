# After a rollback that took the clocks back too, a watch took a lost marker unchecked

**State:** fixed

**Found** by a model-run tester, from a lead, in TypeScript. Go had the same mistake.

**Cause.** Only a marker from before the last gap was checked, and this one's time was later.

**The first fix.** So was every marker that is no later than a place which the watch knows to be lost. A lost marker that was later than all that this watch had seen still passed.

**Tests.** `TestALostMarkerIsCheckedAlthoughTheClocksWentBack`, and its twin in `trail.test.ts`. Both failed first.

**The second finding.** Another model-run tester began a watch after the rollback, and gave it the lost marker after its first head. In Go and TypeScript, no `reset` came until a head had passed the marker.

**The second fix.** No marker is judged by its time any more. Each is checked unless it is the last head that the reader was told, and one that is ahead of the head is checked again after each gap. HTTP uses the Go watch.

**Cost.** A read for each such marker, one at a time for each channel. A chat marks each post of its open channel, so the viewers of a busy channel would each read once a round.
The TypeScript client therefore skips the check if one of its subscriptions is at that very place, and the home has confirmed it over the present link.
Go has no such shortcut: its watches and subscriptions share only the live window, which can hold lost records until a subscription has it refuted. The reads were not measured.

**Its tests.** `TestAWatchFromAfterTheClocksWentBackChecksALostMarker`, `TestAMarkerAheadOfItsHeadIsCheckedAgainAfterTheClocksWentBack`, and their twins in `trail.test.ts`. All failed first.
