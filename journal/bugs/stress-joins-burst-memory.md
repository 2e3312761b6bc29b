# Subscriptions within the stated limit took a bridge past its `--memory`, and none was refused

**State:** fixed

**Found** by a model-run tester of load, on the real programs. About 130 peers each subscribed to 2,000 empty channels, and a bridge with `--memory 256MiB` had 333 MiB.

**Cause.** The budget counted only links. Memberships, topics and watches were free.

**Fix.** They share a sixth of `--memory`, at estimated sizes. A peer whose `Join` or `Watch` does not fit loses its link, as overloaded and with a hint of 5 s. A peer with over 100 channels cannot take the last quarter of the room, so a few bots keep no phone out. Topics without members are released after 5 s once a quarter of the room is taken.

**Cost.** On a bridge that is full in this way, a peer that adds a channel must move to another seat or wait, with all its channels. The default 4 GiB has 682 MiB of room. 17,000 peers with 4.2 channels each, in all 40,000 channels, count for 105 MiB.

**Rejected, without a trial.** Refusing the one channel would be gentler, but released Go clients take that for the end of the subscription, also in a failover.

**Tests.** `TestJoinsThatDoNotFitSendThePeerAwayWithAHint` and `TestWatchesThatDoNotFitSendThePeerAwayWithAHint`.
