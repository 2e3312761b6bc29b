# Through a gateway, a follower of state got no reset after a quick rollback

**State:** fixed

**Found** by a model-run tester, on the real programs. All three hosts went back to snapshots within 2.5 s, while a follower's handler took 4.8 s over a write that was lost. The follower kept that value, and missed the one that took its place.

**Cause.** A gateway trusts a cursor that it has given in the last 5 s, and compared it with others only by its seq. So the lost cursor joined a feed of the new history, and could share a page with a sound one.

**Fix.** Hosts that have gone back answer only over new links. Each new link that brings a page of state begins an era, and cursors, feeds and shared pages each belong to one.
A cursor from an earlier era goes to the home, which checks it. Forgetting cursors when a request fails was weighed, but none need fail during the rollback.

A second tester showed that this left a feed which had been idle: its own cursor was in both histories, so it took the new history's page for its old era. A feed now ends if the era has changed.

**Cost.** When a seat first answers over a new link, each follower behind that gateway or bridge gets one answer that no feed has paced. Those with equal cursors share its request.

**Tests.** `TestACursorThatWasJustGivenIsNotTrustedAcrossARollback` and `TestAnIdleFeedTakesNoPageOfAnotherHistory` failed first.
