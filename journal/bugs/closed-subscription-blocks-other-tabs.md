# A tab's subscription got nothing while another tab's closed one was still in its handler

**State:** fixed

**Found** by a model-run tester, in Chromium. That handler awaited a frame in a hidden tab.

**Cause.** The new subscription took the storing place, and waited there for its predecessor.

**Fix.** The place stays taken until that handler returns. The new subscription begins before its event.

**Cost.** No other tab takes the storing place until that handler returns. Nothing was measured.

**Test.** "a closed subscription that is still in its handler holds up no other tab's", in `tab-turns.test.ts`.
