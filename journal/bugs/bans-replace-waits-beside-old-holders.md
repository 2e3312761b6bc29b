# `network replace` waits without a reason while a holder runs 0.8.1

**State:** fixed

**Found** by a model-run tester. Two holders ran 0.8.1, and a running bridge of 0.8.2 was replaced. The command stayed at "waiting for b0 to delete its copy" until it was stopped after 60 s and 200 s.
The key was not retired, and `status` gave no reason. With one release on all bridges, the whole trial took 11 s.

**Cause,** by reading. A bridge deletes a former seat's data only once all three holders have vouched for it, which one of 0.8.1 cannot do. The command cannot tell that from a deletion that is about to happen.
It should give up after five minutes, retire the key and say to wipe the disk, but no trial has run that long.

**Fix.** The bridge's status says which holders have failed to vouch, and why. The command prints that, and when it will retire the key anyway. It still waits those five minutes, since a holder that is only restarting lets the bridge delete its text.

**Test.** `TestReplaceDoesNotWaitInSilenceForAHolderThatCannotVouch` was expected to fail. It runs one release, so a holder to which the replaced bridge can open no new link stands in for the old one.
