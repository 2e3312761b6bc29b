# A handler that closed its subscription, subscribed again and awaited `ready` hung its channel

**State:** fixed

A model-run tester of phones found it.

**Cause.** The new subscription waited for the old handler, which waited for the new subscription.

**Fix.** A subscription that follows a running handler goes on from wherever that one ends, so its place is fixed and `ready` resolves at once. Its events still wait.
A denial then comes only as `ended`. After `forget` there is no place to inherit, so a handler may await neither that nor a `ready` that follows it.

**Test.** "a handler may close its subscription, and await `stored` and the next one's `ready`" in `remount.test.ts`.
