# A holder that was frozen nearly all the time kept its seat

**State:** fixed

**Found** by a model-run tester, on the real programs. A follower that was frozen for 25 s in every 26 still held its seat after 130 s, with `--heal-after 10s`.

**Cause.** Only 30 s of silence on end vacated a seat, and healing counts only the time for which a seat is vacant.

**Fix.** The leader adds up a holder's silences of 2 s or more, less the time for which it is back, and keeps the sum across a vacancy. Such a holder's seat is then vacant for most of the time, and healing moves it.
Telling the healers who is out of touch was considered. It needs a new field, and would leave the seat held meanwhile.

**Cost.** A holder that has just been away for 30 s is vacated sooner if it falls silent again. A new leader starts the sum afresh.

**Test.** `TestAHolderThatIsMostlySilentIsMostlyVacant`, which failed before, and `TestAHolderThatIsMostlyThereKeepsItsSeat`.
