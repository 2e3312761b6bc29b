# The chat page could not clear the count of posts that had expired

**State:** fixed

**Found** by a model-run tester. A channel without messages showed 3 unread, even while it was open.

**Cause.** A room's head was that of its last message, and left out what had expired.

**Fix.** The head counts expired posts too. The page also takes the expiry from its read of the newest screenful, which mends a device whose subscription had passed those posts already. It costs no request.

**Test.** "opening a channel whose unread posts have expired" in `page.test.ts`.
