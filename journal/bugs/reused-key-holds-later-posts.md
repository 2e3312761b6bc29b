# A reused key with a lost attempt holds a TypeScript sender's later posts for 15 s

**State:** open

**Found** in a model-run tester's record of single faults: 84 of 130,942 deliveries were late, by up to 15.7 s. Nothing was lost or wrong.

**Cause.** [A reused key now fails only once its lost attempts have lapsed](clients-key-reused-yet-saved.md), and the sender's later posts to that channel wait behind it. Releasing them behind a barrier has not been tried.

**Test.** There is none yet.
