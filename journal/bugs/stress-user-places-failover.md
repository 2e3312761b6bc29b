# A failover took a connected device's place, and locked it out while one bridge was down

**State:** fixed

**Found** by a model-run tester of load: up to 26 of a user's 60 devices, at each drain.

**Cause.** A seat held a user to half of the user's places also in a failover. But after one bridge's absence all standbys are on one seat.

**Fix.** A failover may take all of the user's places on one seat. It is not unbounded, or one user could fill a shard by failing over again and again.

**Cost.** A user who forces failovers can hold three times the limit in a shard, where it was one and a half.

**Test.** `TestAllOfAUsersDevicesCanFailOverToOneSeat`.
