# A stranded write that both sides of a force had saved failed the check for good, and `recover` listed nothing

**State:** fixed

**Found** by a model-run tester. The load harness met it in most runs with such a force.

**Cause.** The leader called the write settled because its key was in use. The holders asked only whether a later write had outdated it.

**Fix.** A holder that has another attempt at the write settles it. The leader now asks the holders' own rule, so a post that they would keep is always listed.

**Cost.** None is known, and nothing was measured.

**Test.** `TestAWriteIsSettledByAnEarlierAttemptOfItsOwn`.
