# After a renewal named another user, a failover saved one post under both names

**State:** fixed

**Found** by a model-run tester. 3 to 7 of about 2,500 Go or HTTP posts were in their channel twice.

**Cause.** The peer ended its open sends at the renewal, but its links stayed the old user's until each was dialled again. A later send went over links of both users, and keys are per user.

**Fix.** The peer ends its links to bridges together with the open sends, and forgets the old user's revocation.

**Cost.** A change of user takes a reconnection.

**Tests.** `TestNoLinkOutlastsAChangeOfUser`.
