# A force that could not give the folder's revocations or erasures went on

**State:** fixed

A model-run tester restored every host, and forced from a folder without the issuer's key, or beside a survivor whose clock was ahead. The force warned, the check passed, and a revoked user posted.

**Cause.** [Both triggers are mended](force-skips-the-folders-revocations.md). But any other failure to give the revocations or erasures, such as a broken link, was still only a warning, and nothing gave the revocations later.

**Fix.** The force gives both before it signs its map, and stops at any failure. It signs with the network's key also if the folder's issuer has been dropped.
`network check` gives the revocations to the leader of a forced shard until a check has recorded that force.

**Cost.** A damaged note holds a restore up until the operator has repaired it.

**Weighed and left,** until [it proved necessary](restore-change-keeps-check-from-revoking.md). Giving the revocations at every check would also serve a folder whose check comes second. It would cost a bridge a synced write for each of them, every time.

**Tests.** `TestAForceDoesNotBeginWithoutAllThatItsFolderHasNoted` failed while the force went on. `TestACheckGivesItsRevocationsAfterAForceFromAnotherFolder` covers the check.
