# A test of the chat page posted before the page had subscribed

**State:** fixed

**Found** by a run of CI beside other work: "deletions fill no screen and count as no messages" got `50+ messages`, and wanted 55.

**Cause.** The test began to post once the page said `connected`, which can come before its subscription to the last 50 messages. A page that subscribes after the 55 posts is right to say `50+`.
With the page's frames held back for 1.5 s from that moment, the test failed in the same way.

**Fix.** It first waits for the page to say `0 messages`, and then passes with that delay too. Its assertions are the same, and it costs nothing.
