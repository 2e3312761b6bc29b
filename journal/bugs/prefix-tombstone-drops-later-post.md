# Under a prefix's retention, a force dropped an acknowledged post if an expired, deleted one had its key and text

**State:** fixed

**Found** by a model-run tester. `recover` neither listed nor saved it.

**Cause.** Only the network's cutoff turns a tombstone into a trace. Sifting, the recovery and the purge of damaged data did not ask whether it had expired.

**Fix.** All three use `CoversUnder`.

**Cost.** None is known, and nothing was measured.

**Test.** `TestATombstoneThatAPrefixHasExpiredSparesAStrandedPostWithItsKeyAndText`.
