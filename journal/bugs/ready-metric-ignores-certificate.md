# `shardline_ready` stayed 1 while a bridge had no certificate

**State:** fixed

**Found** by a model-run tester.

**Cause.** The certificate was checked by a wrapper around `/readyz`, so the metric, `/status` and the commands knew nothing of it.

**Fix.** It is part of the bridge's status, as `web_problem`, and all of them take their readiness from there. `status` and `network check` say that the bridge serves no browser.

**Test.** `TestABridgeWhoseKeyDoesNotMatchStartsAndIsNotReady`, which failed first.
