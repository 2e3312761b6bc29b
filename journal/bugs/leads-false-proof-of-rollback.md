# A slow path and a freeze gave false proof of a rollback

**State:** fixed

**Found** by a model-run tester. A feed left a seat whose path was narrow, and came back when the next one froze. `network check` then demanded a force, although no disk had gone back.

**Cause.** Runs from before the first move were still queued, so the bridge seemed to be ahead of the seat. [The answer to a probe from before the move](watch-N8-head-goes-back.md) then passed for the seat's word that it had no more.
The same word could tell a sound peer that its home had been rolled back.

**Fix.** That of the other bug, at no cost. The seat sends every channel's head ahead of the echo that now counts, so old runs need no number of their own.

**Test.** `TestTheAnswerToAProbeFromBeforeAMoveProvesNoRollback`, which failed first.
