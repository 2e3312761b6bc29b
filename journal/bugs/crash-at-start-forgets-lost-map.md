# A crash just after an old store opens makes its bridge forget that its map was lost

**State:** fixed

**Found** by a model-run tester, on the real programs. It needs a store from before 0.8.0, no sound copy of its map, a higher map from an old folder, and a crash in a moment of the first start. The test held that moment open by delaying one file.
Three stores of 0.7.0 then ran under a retention that had been turned off, and served none of their 10 posts. Without the crash, all three [waited for the right map](access-force-overrides-lost-map.md).

**Cause.** `group.Open` starts the seats, which store the higher version, before `noteLostMap` has written its note.

**Fix.** The note is written in `checkStoresMap`, before any seat runs. That costs nothing.

**Test.** `TestAStartThatEndsBeforeItsNoteDoesNotForgetALostMap`, which failed first.
