# A follower of state from an older cursor got its first changes after up to 10 s

**State:** fixed

**Found** by a model-run tester, in [an unreleased fix](state-from-beyond-a-cursor.md), over round trips of 280 ms. The client had read the channel's state 8 times since that cursor.

**Cause.** The follower asked the home about those reads one after another.

**Fix.** Both clients ask about all at once. The slowest follower in the tester's script fell from 10.1 to 1.8 s.

**Cost.** Such a follower has up to 8 of its link's 256 requests for a moment.

**Tests.** `TestAFollowerFromBeforeManyReadsChecksThemAllInOneGo`, which failed first, and the last in `state-pages.test.ts`.
