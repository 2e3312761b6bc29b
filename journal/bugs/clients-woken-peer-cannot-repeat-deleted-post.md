# A Go peer that posted as it woke from a pause could not repeat that post once it was deleted

**State:** fixed

**Found** by a model-run tester. After a pause of 90 s, 277 of 1,800 repeats got `KeyDeletedError`.

**Cause.** Old beats set network time back for a moment. A send kept the salt that it got then, and a home looks only 45 s around a message's time.

**Fix.** As in TypeScript, a salt is dated by the home's time, and is renewed for an attempt that is over 25 s from it. A salt that was dated too late no longer pushes the next ones forward.

**Cost.** One more hash for such a send. A message that was already saved with such a salt still cannot be proved, since its erased record keeps only a hash.

**Test.** `TestASaltIsRenewedIfItsTimeProvesWrong`.
