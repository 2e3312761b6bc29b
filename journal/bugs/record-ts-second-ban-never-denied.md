# A TypeScript user who was revoked in two channels was denied in only one

**State:** fixed

**Found** by a model-run tester. With a cached grant past half its life, posts and watches in the other channel waited, and the client called its backend twice a second. A second tester found it too.

**Cause.** The other side of [the same guess](clients-channel-ban-makes-drop-cost-posts.md): late in a grant's life the client believed only the one revocation that its link had been told of.

**Fix.** Each denial names its revocation. The client remembers 4,096 of them, and not 16.

**Cost.** At a bridge of an earlier release, such a request now waits whatever the grant's age, until the backend gives another grant or the bridge is upgraded.

**Tests.** "an old grant that is revoked in two channels is denied in both" in `sdk/js/test/held-grants.test.ts`.
