# A device did not repeat a post that another device's attempt had saved

**State:** partly fixed

**Found** by a model-run tester, who also showed that it is the audit's `sender-order` with seed 3. A laptop sent A. A phone retried A under its key, and then sent B. A force stranded both, and the phone sent C.
The history was B, C, A. If the laptop never sent again, A stayed lost.

**Cause.** The ack told the phone not to keep A, so that it could not [repeat](stranded-posts-return-out-of-order.md) A ahead of the laptop's earlier posts. That kept the laptop's order by always breaking the phone's.

**Fix.** The leader now says that only of a deleted message, so each device repeats all that it has an ack for. That mends clients of 0.8.3 too.

**Cost, and what is still open.** If an earlier post of the laptop's is stranded too, and the phone sends first, A now comes before that post. Only the laptop and the unheard holders have it, so one of the two orders must break.
The audit's `force-alive` therefore still fails with seed 3. One run reported `sender-order` three times, and each was this case. Its checker is unchanged.
The phone's repeat has the phone's salt. So if only the unheard holders know that A was deleted, their tombstone does not cover it when they return, as with any retry from another device.

**Tests.** `TestADeviceRepeatsAPostThatAnothersAttemptHadSaved`. `TestAStrandedPostOfTwoDevicesKeepsItsPlaceInTheOrderOfBoth` is expected to fail. It replaces a test of the same history that checked only the laptop's order.
