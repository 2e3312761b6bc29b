# Deletions that failed were sent again and again, and used up the user's limit

**State:** fixed

A model-run tester of the connectors found it: of 300 deletions that should get 403, about 230 got 429, or they took 14 s.

**Cause.** A deletion was judged only when applied, after it and those behind it had been charged. Those then ended out of order and came again.

**Fix.** The leader judges a deletion before the log and before its order, as it does a reused key. One whose ID is later than the leader's applied time still goes through the log, since that leader may be behind or deposed.

**Test.** `TestDeletionsThatFailUseUpNoLimit`.
