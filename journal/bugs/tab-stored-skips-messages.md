# A tab that had found nothing stored later subscribed from now, past messages that no tab had handled

**State:** fixed

**Found** by a model-run tester, in Chromium. The stored cursor passed them too.

**Cause.** Its empty position stood for its own start.

**Fix.** Unless it names another start, it begins at the stored cursor.

**Cost.** None is known, and nothing was measured.

**Test.** "a tab that once found nothing stored begins at the cursor that another has stored since", in `tab-turns.test.ts`.
