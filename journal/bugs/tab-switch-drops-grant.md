# While the backend was down, looking at another tab disconnected the device

**State:** fixed

**Found** by a model-run tester, in Chromium. Its grant had an hour left.

**Cause.** Each host began without a grant.

**Fix.** Every tab is told the grant, and the next host uses it until the backend answers.

**Cost.** Every tab holds the grant in memory, and gets a message for each new one.

**Test.** "the next host goes on with the last one's grant while the backend is down", in `tab-turns.test.ts`.
