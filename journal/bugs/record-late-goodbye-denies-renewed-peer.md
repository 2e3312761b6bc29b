# A goodbye for an old grant ended the subscriptions of a peer that had renewed

**State:** fixed

**Found** by a model-run tester. After a cut of 6 to 8 s across the old grant's end, 21 of 48 peers with a current grant reported `denied`.

**Cause.** The renewal was held up in the kept link, so the bridge said goodbye at the old grant's end. The peer counted that against the new grant, and dialled nobody until the denial stood.

**Fix.** While the peer holds an unexpired grant, the goodbye of a link that was sent one after its Hello ends nothing. The peer dials again, and the answer to that Hello counts.

**Cost.** A revoked peer that has renewed on its link dials once more.

**Test.** `TestAGoodbyeThatMayHaveCrossedARenewalEndsNoChannel`.
