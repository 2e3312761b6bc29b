# `cancel` followed at once by `close` was rejected as `closed`, yet removed the post

**State:** fixed

A model-run tester of phones found it, in plain use.

**Cause.** `cancel` yielded before it withdrew the post, and `close` rejected the post's outcome meanwhile.

**Fix.** A stored post is withdrawn within the call. One that is still being stored when the client closes is left alone, so `closed` again means that it is kept.

**Test.** "a cancel has its answer although the client closes at once" in `keys.test.ts`.
