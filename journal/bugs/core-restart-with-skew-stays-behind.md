# After an outage, clocks that were 1.2 s apart left a shard behind by the whole outage

**State:** fixed

A model-run tester of the core restarted three bridges with clocks at -1.2, 0 and +1.2 s. Posts were stamped as if no time had passed, queries by time lacked them, and ended grants worked.

The middle of three clocks was taken only by a group with an empty log. Any other waited for two to agree within a second, and went on from its last stamp meanwhile.
A seat that trusts no time yet takes the middle clock, however far apart they are. It costs nothing.

Test: `TestClocksThatAllDisagreeAfterAnOutageGiveTheMiddleTime`.
