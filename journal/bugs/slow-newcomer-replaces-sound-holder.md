# A newcomer that was too slow for the load replaced a sound holder

**State:** fixed

A model-run tester saw a newcomer take a seat and then fall further behind, so that the shard had only two current disks.

**Cause.** The leader took a newcomer for nearly level whenever a copy had just ended, however old that copy was by then.

**Fix.** The leader measures how far in group time each copy leaves the newcomer behind. If that is over 3 s, and more than after the copy before, it copies again and the holder stays.
A fixed bound alone was rejected, since a shard whose every copy takes long could then never move under load.

**Cost.** A move whose first copy ends over 3 s behind takes a second copy. A newcomer that keeps up only during a lull still gets the seat.

**Test.** `TestANewcomerThatFallsFurtherBehindReplacesNoHolder`, in the simulator. It was not repeated on real processes.
