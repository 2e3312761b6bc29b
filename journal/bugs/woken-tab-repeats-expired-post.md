# A tab that woke published its saved and expired post again

**State:** fixed

**Found** by a model-run tester, in Chromium and Firefox. A tab was paused in `send` while the host changed, and for longer than the channel's retention.

**Cause.** The tab repeated its unanswered call, and the new host counted the post's age from then. So [neither guard](post-repeated-after-its-expiry.md) saw that its key might have expired.

**Fix.** A repeated call enters as a post of an earlier run does, with the time of the call in its salt. That also gives a write to state its age.

**Cost.** After such a pause, a post that no host had stored fails as maybe saved too.

**Test.** "a tab's repeated post ages from its call", in `sleep.test.ts`.
