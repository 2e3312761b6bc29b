# Behind the documented nginx recipe, a page's `POST /v1/events` was refused as foreign

**State:** fixed

**Found** by a model-run tester.

**Cause.** Browsers send `Origin` with every `POST`. The recipe passed it on and rewrote `Host`, so the two differed.

**Fix.** The recipe removes the proxy's own origin, and passes on any other. It comes from [the unreleased work](../unreleased-work.md).

**Cost.** Operators must update their copy of the recipe.

**Test.** `TestOnlyTheProxysOwnPagesCanPostForAStream`, which runs the manual's recipe.
