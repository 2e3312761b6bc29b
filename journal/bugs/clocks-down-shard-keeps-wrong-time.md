# A shard that was down kept network time ahead after the clocks had been corrected

**State:** fixed

**Found** by a model-run tester. One of two shards was down, and the wall clocks were an hour ahead for 15 s. Over 30 s after their correction, fresh grants of 30 minutes were still denied as expired.

**Cause.** A home that missed a [recount](clocks-resumed-bridge-serves-expired-grant.md) was given its result, and then voted for that time for as long as it was down.

**Fix.** Such a home has no vote until it next tells the time.

**Cost.** None measured.

**Test.** `TestAHomeThatIsDownKeepsNoWrongTimeAlive`.
