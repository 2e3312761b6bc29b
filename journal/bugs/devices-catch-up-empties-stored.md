# The first page of a long catch-up deleted a channel's stored messages

**State:** fixed

**Found** by a model-run tester. After an interruption, TypeScript's `stored` was empty.

**Cause.** The client counted `keep` back from the channel's head at the bridge, to save writing pages that later ones would replace.

**Fix.** It counts back from the cursor.

**Test.** `sdk/js/test/kept.test.ts`, seen failing.

**Cost.** A catch-up now writes up to `keep` messages of every page to the device. That was not measured. `newest` still skips them.
