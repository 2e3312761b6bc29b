# A watched head goes back without a reset if a later marker comes first

**State:** fixed

**Found** by a model-run tester. A force went back from 10 to 2, and the app marked the new post 3 before it had taken the reset. It got the heads 10 and 3. Counts from that marker are right.

**Cause.** Both clients dropped a reset if a later marker had survived, so as not to set the reader back.

**Fix.** If the reader was told a head that is lost, the reset moves up to the surviving marker. It then follows later markers without a check, since a reader who marks each post of a busy channel would otherwise never get it.
A reset that was only for an earlier marker is still dropped, because no head goes back then.

**Cost.** One more event, which leaves the app's marker where it is.

**Tests.** `TestAHeadGoesBackOnlyAfterAResetThoughALaterMarkerSurvives`, `TestAResetKeepsUpWithAReaderWhoMarksEachPost` and `trail.test.ts`.
`TestAReaderWhoHasReadOnPastALossIsNotSetBack` and its TypeScript twin expected the heads 5 and 4 with nothing between them. They now expect a reset to 4 there.
