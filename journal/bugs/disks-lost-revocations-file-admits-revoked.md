# A bridge that had lost its revocations counted itself towards the quorum, and admitted a revoked user

**State:** fixed

A model-run tester of disks found it, in 10 of 335 rounds. A cleared seat had heard both others at the roll call, but their bans came over other links, which could be later.

A link between seats is not read until the sender's bans have been fetched, so a cleared seat has them. A bridge that is itself starting says so in its answers, and does not count towards a quorum of others. A second copy of the file lies beside the map.

Test: `TestABridgeThatLostItsBansDoesNotVouchForThem`, which forces the timing, and failed first.
