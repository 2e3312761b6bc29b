# With its backend down, a Go peer's tail and posts were denied 32 s after the grant's end

**State:** fixed

**Found** by a model-run tester of the clients. The promise is 5 s, which subscriptions kept.

**Cause.** Once the bridge had closed the link, requests went by a rule of their own. It always gave the backend 30 s, as for a peer that has been away.

**Fix.** Tails and sends go by the subscriptions' rule. Other reads use their patience first, and are then denied. Denying those at once failed `TestASubscribeThatOutlastsALapseIsNotDenied`, in which a grant is added meanwhile.

**Cost.** A post that is made 3 s or more after the end is denied while the backend is down. It used to be refused for 30 s.

**Test.** `TestATailAndAPostAreDeniedWithin5sOfTheirGrantsEnd`, which failed first.
