# A Go peer whose clock was ahead dropped a grant that was added before it connected

**State:** fixed

**Found** by a model-run tester. `AddGrant` returned nil, and the post to that channel was denied.

**Cause.** Until a bridge had told the time, added grants were dropped by the device's clock.

**Fix.** A grant is dropped for its age only by network time.

**Cost.** A peer that has never connected counts ended grants toward its 60.

**Test.** `TestTheDevicesOwnClockCostsNoAddedGrant`, which failed first.
