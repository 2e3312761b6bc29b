# One follower's reset left another follower of the channel with lost values

**State:** fixed

**Found** by a model-run tester, in [an unreleased fix](state-from-beyond-a-cursor.md). After 3 of 15 undetected rollbacks, rooms of the example app kept lost reactions or edits.

**Cause.** A client forgot all of a channel's past reads at any follower's reset. The room's header was reset first, and its notes then had no read to check.

**Fix.** The reads stay, and each resets a follower with a given filter only once. Going by the read that gave a follower its cursor would not do: after a rollback, a new read often gives the very cursor that the older one had.

**Cost.** Until the channel's next write, each other kind of follower can get one reset that it did not need.

**Tests.** "one follower's reset leaves a lost read…" in `state-pages.test.ts`, which failed first, and `TestOneFollowersResetLeavesALostReadForTheChannelsOthers`.
