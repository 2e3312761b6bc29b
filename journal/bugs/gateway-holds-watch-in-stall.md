# Through a gateway, a watch that began during a stall got neither a head nor `stalled`

**State:** fixed

**Found** by a model-run tester, with two of three bridges down. A Go watch was silent for 25 s, and `POST /v1/watch` gave 503 after 12 s.

**Cause.** A gateway that has heard no quorum for 2 s holds each Watch frame, since it may have missed a revocation. Only the roster, behind that line, said `stalled`.

**Fix.** The gateway says `stalled` of each channel in a frame that it holds, and marks the frame so that the roster ends the stall with a head. So every client gains, 0.9.0's too.

**Cost.** One more frame, of a kind that clients already know, for each Watch that a gateway holds. That was not measured.

**Test.** `TestAWatchThatAGatewayHoldsIsToldOfTheStallAndThenOfItsHead`.
