# Beside doubts, a force chose between two histories

**State:** fixed

A model-run tester rolled three hosts back, saved 60 more posts, and put one host's latest data back, which put the other two in doubt. A force with all three as survivors, as `network check` advised, discarded the 60 posts.

**Cause.** The command dropped the seats in doubt before it looked for other histories. A doubt says that a seat lacks something. It does not say that the seat has nothing of its own.

**Fix.** The chosen survivor is compared with every seated one that the operator has named. The force refuses if one of them has another history, or a later copy while a mark shows that the shard saved more than the chosen one has.
A seat in doubt that has nothing more is still passed over. The check's advice says that the force may ask for a choice.

**Cost.** The operator must name one survivor in the case of [an earlier bug](leads-force-prefers-seats-in-doubt.md) too. Marks cannot tell whether the newer history's entries hold any message.

**Test.** `TestAForceComparesOnlySoundCopiesOfOneHistory` expected this loss in two cases. They now expect a refusal, and failed first.
