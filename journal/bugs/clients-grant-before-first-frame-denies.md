# A Go peer that woke at its grant's end denied tails, reads and posts, with a good grant in hand

**State:** fixed

**Found** by a model-run tester of the clients: 9 of 20 peers that were suspended until just after their grants' end.

**Cause.** A denial is repeated if it may be older than a grant that has just come. The first frame after an absence wiped that memory, since it shared a field with the backend's answer to an appeal.

**Fix.** A denial of what the grant names is repeated for 10 s after the grant or the absence, whichever is later.

**Cost.** After an absence, a bridge's denial that names no cause can take 10 s to be reported. One that rejects the grant is as quick as before.

**Test.** `TestADenialFromBeforeAnAbsenceDoesNotCountAgainstANewGrant`, which failed first.
