# `network limit 'club/*'` and `grant --member 'dm/*'` succeeded, and matched nothing

**State:** fixed

**Found** by a model-run tester, who wrote a prefix as `grant --read` takes it.

**Cause.** Both took the star for part of the name.

**Fix.** `--member` drops a final star, as its neighbours do. `network limit` refuses one and names `--prefix`, but still removes such a limit.

**Cost.** A channel whose name really ends in a star can only be limited through a prefix.

**Test.** `TestAFinalStarIsNeverTakenForPartOfAName`, which failed first.
