# Adding a watched channel again kept its heads away

**State:** fixed

**Found** by a model-run tester. A TypeScript app called `watch.add` with its channels every 50 ms, as one might at each redraw, over 150 ms round trips. After 8 s it had neither a new post's head nor a stall.

**Cause.** `add` asked the bridge again for channels that the watch already had. Each request voids the news that is on its way, so none ever counted. The requests also used up the user's rate of joins. Go skipped such channels.

**Fix.** TypeScript skips them too.

**Tests.** "adding a channel that the watch has asks for nothing" in `watch.test.ts`, which failed first.
