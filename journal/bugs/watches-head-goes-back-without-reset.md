# A watched head goes back without a reset if a later marker comes first

**State:** open

**Found** by a model-run tester. A force went back from 10 to 2, and the app marked the new post 3 before it had taken the reset. It got the heads 10 and 3. Counts from that marker are right.

**Cause.** Both clients drop a reset if a later marker has survived, so as not to set the reader back.

**Not tried yet.** Give the reset at the surviving marker's place.

**Test.** `TestAHeadGoesBackOnlyAfterAResetThoughALaterMarkerSurvives` is expected to fail.
