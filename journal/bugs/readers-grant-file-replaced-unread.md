# A grant that was replaced shortly before its end was not read, and streams ended `denied`

**State:** fixed

A model-run tester of the readers found it, with a `--grant` file that was replaced 3 s before the end.

**Cause.** Each call that brought the same grant doubled the wait, until the next fell after the end. At the denial the peer took it that the backend had had its say.

**Fix.** No wait goes past the grant's end, and a denial waits for the backend until 3 s after it.

**Cost.** With a backend that fails, `denied` comes 3 s after the end in place of about one. That is within the promised 5 s, and bridges stop serving as before.

**Test.** `TestAGrantThatIsReplacedAtTheLastMomentIsFetched`.
