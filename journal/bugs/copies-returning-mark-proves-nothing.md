# A bridge that missed a cold start came back, and its mark proved nothing

**State:** open

A model-run tester rolled four of five hosts back while the fifth was cut off, and saved 60 posts. When the fifth returned, `network check` passed, though 20 saved posts were gone.

**Cause.** A returning bridge compares its mark only with the shard's latest. Once the log has passed the mark's index, that shows a rollback only if the present term is later and began no further than that index.

**Fix.** Two marks that give one term different starts now contradict each other. That costs nothing.

**Left.** Both histories may begin the same term at the same index, as when the hosts were off for their snapshots. A further election also hides the rollback.
The seats' gaps would show both cases, if a mark had its entry's group time and the bridge asked a seat about it. That changes `marks.1` and the wire, and has not been tried.

**Test.** `TestOnlyMarksThatNoLogHasBothContradict`. `TestALostMarkStillContradictsTheLogAfterAnotherElection` is expected to fail.
