# Slow storage holds a TypeScript client's channel up behind a deletion

**State:** open

**Found** by reading, and shown with a model of a storage whose writes take 6 s.

**Cause.** The client erases its own copy of a message before it delivers the deletion, and the channel's later messages wait for that.

**Why it is open.** If the deletion came first, an app that then read `stored` could get the deleted text. No other order was tried.

**Test.** "a deletion holds no channel up, though the storage is slow", in `known-storage.test.ts`, is expected to fail.
