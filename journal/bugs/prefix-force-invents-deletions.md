# Under a prefix's retention, a force from a `damaged-N` folder saved deletions of posts that had only expired

**State:** fixed

**Found** by a model-run tester. Five deletions by `operator` told apps to drop their copies.

**Cause.** A blanked post counted as expired only if no channel had an earlier text.

**Fix.** It counts as expired in the widest prefix of its channel's name that has no earlier text.

**Cost.** A recovery from such a folder looks at each prefix of a channel's name. That was not measured.

**Test.** `TestARecoveryInventsNoDeletionsOfPostsThatAPrefixHasExpiredInTheFolder`.
