# A peer's renewals pushed its added grants off the link

**State:** fixed

**Found** by a model-run tester. A user with 60 added grants was revoked in other channels, and lost the oldest added grant's channel.

**Cause.** A link keeps 64 grants and drops the oldest, though newer ones may have been replaced. The peer never showed a grant twice.

**Fix.** The peer follows what a link keeps. Before a full link would drop a grant that is still wanted, the peer shows that one again. This works with bridges of 0.8.0 too.

**Cost.** With 60 added grants, a bridge checks them all again at about every third renewal.

**Test.** `TestRenewalsPushNoAddedGrantOffALink`, which failed first.
