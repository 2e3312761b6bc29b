# In a split, a peer cannot reach a home that it does not follow

**State:** open

**Found** by a model-run tester, on the real programs. Four bridges were split two and two. For 8 of 20 TypeScript clients, history failed after 12 s and a post waited for the heal. A Go peer's post is refused, and its read fails. Nothing was lost.

**Cause.** Both of the peer's bridges are on one side, and only its third seat reaches the home. A peer dials that seat for the home of a channel that it follows, and not for a post or a read (`thirdAt` in Go, `shouldTryThirdSeat` in TypeScript).

**Not tried.** A request that has waited for longer than an election could count as a followed channel does. That changes a rule which keeps crowds from dialling, so it needs the simulator's runs of overloads first.

**Test.** `TestAPeerReachesAHomeBeyondASplitThatItDoesNotFollow` is expected to fail. Its control is `TestAPeerReachesAHomeBeyondASplitThatItFollows`. Both use the Go peer.
