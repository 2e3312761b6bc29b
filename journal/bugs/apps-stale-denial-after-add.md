# A subscription reported a channel as denied after `Add` had joined it

**State:** fixed

**Found** by a model-run tester. An app removed two denied channels, added a grant, and added them again. The second one's old denial then came.

**Cause.** A queued denial belonged to no channel, so nothing made it lapse.

**Fix.** `Remove` and a successful `Add` drop the channel's unread denial.

**Cost.** None.

**Test.** `TestAChannelsUnreadDenialGoesWhenItIsRemovedOrAddedAgain`, which failed first.
