# Beside a flood, a light user's large post starves, and the flooder's sends in doubt get neighbours refused

**State:** fixed

**Found** by a developer, from a run of the audit's `surges` in which a phone's post to a quiet channel was refused four times and took 28 s. The record does not show which cause that had, if either. Both show in unit tests.

**Cause.** Since [K24's fix](record-K24-flooder-gets-others-refused.md), light users are measured against each other. A large post needed nearly all of their burst, which a quiet channel refills in a minute.
And a flooder's excused sends in doubt were charged to that burst.

**Fix.** Beside a known flood a post costs its neighbours no more than an ordinary one, and the flood makes room for the rest. A flooder's sends in doubt are charged to the flood.

**Cost.** Beside a flood, light users' large posts can take a channel past its habit, until each has asked for 512 KiB.

**Test.** `TestBesideAFloodALargePostNeitherStarvesNorShutsOthersOut` and `TestAFloodersSendsInDoubtAreNotChargedToItsNeighbours` in `internal/home/admit`.

## A second round

With that fix `surges` still failed on seeds 1 and 2, on four cores: phones' posts took up to 10 s, flooders' posts that a fault had put in doubt up to 12 s, and 352 ended unknown. Two more causes:

- A light user who asked twice running took the known flooder's place, and got a hint behind all of the flood's. Now a channel keeps a flooder that it knows.
- A flooder's sends in doubt felt eight times the pressure, though nobody could refuse them. Now they feel the plain pressure, and so does a false claim of doubt.

Seeds 1 to 3 then held, with 3.6 s at worst. The tests are `TestALightUsersBurstDoesNotTakeAKnownFloodersPlace` and `TestAFloodersSendsInDoubtFeelNoMorePressureThanOthers`.
