# Another device's grant closed a TypeScript client, or took its new storage for good

**State:** fixed

**Found** by a model-run tester. The backend once answered with the grant of another user's device. A running client closed. A new storage that was opened without `user` became the stranger's, and refused its own user from then on, with a post still in it.

**Cause.** `Owner.admitGrant` believed the `sub` of a grant for any device.

**Fix.** A grant for another device counts as a failed call, unless it names the storage's user. Then bridges turn it down.

**Cost.** A backend whose first grant has the wrong `identity` is reported in the client's status, and no longer by a bridge. A storage that a stranger's grant has already taken is not repaired: its record is the same as if that user had opened it.

**Tests.** "another device's grant does not make a new storage its user's" and "keeps her grant through a renewal" in `sdk/js/test/held-grants.test.ts`.
