# Two clocks that were ahead for a moment at a restart left messages' times ahead for a day

**State:** fixed. On three bridges the clocks must be put right within 30 s, which is [K9](K9.md)'s limit.

A model-run tester of the core restarted three bridges, two of them 12 hours ahead, and put those right once they were ready. Posts were stamped 12 hours ahead, and a query by time lacked them.

Group time leapt to the middle clock at a start, and can never go back. The seats cannot tell this from an outage of 12 hours that one clock has missed, so either stamp may be wrong. The leader therefore stamps nothing:
while the slowest clock is over 30 s behind the middle one, it refuses posts for up to 30 s, in which a time server can settle it. A clock that is behind the log is wrong for certain, and costs no wait.
Grants go by the middle clock meanwhile, since that can be taken back. The leader tells its followers no group time, so a successor waits too.

The cost: a shard that starts with one clock that is slow but not behind its log refuses posts for 30 s, and again after a change of leader in that time. Queries that end after the log's last entry wait likewise. The bridges say that they are ready.

A wrong guess: an empty log needs no wait. A leader can be elected before it has applied anything, and then looks the same.

Tests: `TestTwoClocksThatAreBrieflyAheadAtAStartLeaveNoTimeAhead`, `TestAClockThatHasMissedAnOutageCostsOnlyTime`, `TestAClockThatIsBehindTheLogAtAStartCostsNothing`.
