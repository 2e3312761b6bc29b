# In a split, a peer cannot reach a home that it does not follow

**State:** fixed

**Found** by a model-run tester, on the real programs. Four bridges were split two and two. For 8 of 20 TypeScript clients, history failed after 12 s and a post waited for the heal. A Go peer's post is refused, and its read fails. Nothing was lost.

**Cause.** Both of the peer's bridges are on one side, and only its third seat reaches the home. A peer dials that seat for the home of a channel that it follows, and not for a post or a read (`thirdAt` in Go, `shouldTryThirdSeat` in TypeScript).

**Fix.** In both clients, a post or a read that has waited for longer than an election now has the third seat dialled, if both bridges lack its home. The rule that keeps crowds from dialling is kept in two ways: the primary must say that another seat may have the home, and neither bridge may have announced a queue. The rest of 8 to 16 s between tries holds too.

A second model-run tester then had peers use homes on both sides. Each moved to its standby for a late request, and so closed its only link to the other side: reads and posts failed after 12 s. A peer now stays while each of its two bridges has a home that the other lacks, and its requests use both. That tester's script then had no failure (`TestAPeerKeepsUsingHomesOnBothSidesOfASplit`).

A soak then had one read in 100 take 6.8 s, since a Go read tried its two bridges in turn and could miss the right one's. It now goes straight to the bridge that has its homes, and the slowest of 100 took 3.5 s.

**Cost.** A late post now makes its home count against the primary, as a late read does. A peer whose third seat is frozen can dial it once in vain.

**Tests.** `TestAPeerReachesAHomeBeyondASplitThatItDoesNotFollow` was expected to fail. It and `TestAPeerReadsAHomeBeyondASplitThatItDoesNotFollow` now allow 5 s, on real bridges. `TestALateRequestTriesTheThirdSeatOnlyIfThatMayHelp` has the crowd's rules, and `split.test.ts` the TypeScript client.
