# A busy tab's write was dropped because another tab had repeated an old write, or cancelled one

**State:** partly fixed

**Found** by by a model-run tester that was trying to break the fix of [woken-tab-overwrites-later-write](woken-tab-overwrites-later-write.md), in Chromium. No release has had this.

**Cause.** The ledger counted every call as a later write, whatever became of it.

**Fix.** Each call has a row of its own. The host takes it out if the write fails for certain, or if its stamp shows that it was saved before the call.

**What is left.** The late write still fails as `superseded` if the other call has no outcome yet, gets it under a later host, repeats a write that was never saved, or repeats one within a second of its saving. "a woken tab's write outlasts a later one that is cancelled only afterwards" is expected to fail.

**Test.** "a woken tab's write does not yield to a later repeat", and "… cancelled write", in `tab-turns.test.ts`.
