# In a Vue app, `cancel` did nothing, and the cancelled post was published

**State:** fixed

**Found** by a model-run tester, who kept unsent posts in Vue's `ref([])`. Vue hands them back as proxies.

**Cause.** The object that `send` returned was the outbox's own entry, and the sender looked for it with `===`. A miss passed for a post that had already settled.
The client, subscriptions and storages were handed out in the same way. Through a proxy, all that they hold is a proxy too, so any comparison inside could miss. A proxy of a storage in use was not `locked`.
A subscription also read its `after` and `start` some time after the call, when the application's state could have moved on.

**Options.** Looking the post up by name mends only `cancel`. Private `#` fields make every call through a proxy throw. Freezing the objects, or Vue's `markRaw`, stops only the frameworks that look for it.

**Fix.** The application gets handles (`util/handle.ts`), which reach the real objects only through closures. No framework wraps a closure, and a copy keeps it.
A post that has lost its closure, as through JSON, is found by its contents, and a miss is an error. Options are copied at the call.

**Cost.** One more small object for each post. A copy of an application's own `Storage` is another storage to the client.

**Tests.** `wrapped.test.ts`, with Vue's own `reactive`, proxies that are made in place, copies and JSON.
