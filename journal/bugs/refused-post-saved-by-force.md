# A force saved a post that its sender had reported as refused

**State:** fixed

**Found** by a model-run tester, in a random run of healing, forces and hung disks. A post was in the survivor's log, and its 12 s ended in the midst of the force. A Go or HTTP peer answered that it was refused, and the new epoch had it.

**Cause.** A lane's sends end together, and the first one's attempts decide between refused and unknown, since each send is saved only behind the one before.
After a force the peer puts repeats of its acknowledged posts at the front. A repeat with no attempt open then decided for a send whose attempt in the old epoch had never waited for it. A repeat that was refused or denied did the same.

**Fix.** Behind a repeat, a send that has an attempt open in another epoch ends unknown, as do those behind it. The TypeScript client keeps each post's doubt by itself, and is unchanged.

**Test.** `TestASendThatAForceMayHaveSavedEndsUnknownBehindAFailedRepeat`, seen failing in all three cases.

**Cost.** A few sends that were rightly refused now end unknown.

**Since then.** That test went in 006ff058, when [senders stopped repeating acknowledged posts](../first-id.md).
