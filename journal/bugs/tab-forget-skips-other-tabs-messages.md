# `forget` in one tab made another skip what it had yet to catch up on

**State:** fixed

**Found** by a model-run tester, in Chromium. The device was offline, and the reader got no gap.

**Cause.** The reader had not been told its place, and began again from now.

**Fix.** `forget` first tells every tab its place.

**Test.** "a tab that forgets a channel costs another none of what that has yet to catch up on", in `tab-turns.test.ts`.
