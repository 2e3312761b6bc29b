# A write waits 1.5 s when all of a bridge's near peers vanish

**State:** open

**Found** when a model-run tester saw that `TestWithRoomToSpareNothingWaits` had been loosened from 1 s to 2 s.

**How it shows.** In the scheduler's model, half of 1,000 peers die, and at the same moment the others' round trips grow from 2 ms to 400 ms. A write then waits 1.545 s, although the host has room. The other 20 cases keep to 1 s.

**Cause.** It has not been traced, and no fix has been tried. The wait alone breaks no promise.

**Test.** That case is expected to fail, and still must keep to 2 s.
