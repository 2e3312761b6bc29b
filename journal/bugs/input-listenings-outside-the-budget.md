# A seat's boards of signals were in no budget

**State:** fixed

A model-run tester noted that one user's 288,000 listenings at 24 bridges took a home's seats from 60 to 137 MiB. It did not take one past its limit.

**Cause.** A bridge counts its own peers' listenings, but a seat kept whatever other bridges told it.

**Fix.** A seat's listenings have a sixteenth of the memory, and its signals as much. A bridge says if only one user listens to a
channel, and a user with over 200 such cannot take the second half of the room. Once there is room again, the seat has the
bridges that it refused begin afresh. A question about presence now counts against the room for reads, and a `Listen` pays for its drops.

**Cost.** A listener that finds no room hears nothing, and is not told. Users who listen together are held only by the whole room.

**Test.** `TestOneUsersListeningsStayInASeatsRoomAndKeepNobodyOut`. We did not repeat the tester's run.
