# A force with `--move` could not be repeated once it was cut short

**State:** fixed

A model-run tester killed a restore's force after it had signed its map. The same command then failed because the seat had moved already. Without `--move`, the survivor asked for `--empty`.

**Cause.** A survivor accepts its copy from before another holder only if this very force gives the seat back. The repeat did not inherit that. `--replace` could not be repeated either.

**Fix.** The command skips a move or a replacement that the unfinished force has made. If that force gave the same survivor its seat and provably never began, the repeat gives the seat again.

**Cost.** None is known.

**Tests.** `TestARepeatedForceStillGivesTheSeatBack` failed first. `TestAForceThatWasCutShortIsRepeatedWithTheSameFlags` covers the flags.
