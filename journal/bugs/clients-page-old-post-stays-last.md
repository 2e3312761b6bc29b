# The chat page kept an old post of one's own below all newer messages

**State:** fixed

**Found** by a model-run tester of the clients, in a random run of the page. A post's ack is lost, its user leaves the channel, and joins again after more than a screenful.

**Cause.** The page dropped a saved post if the room had passed it at the moment of the ack, or when its message came. Here the room was still empty, and the message lay before all that was loaded.

**Fix.** The page keeps each saved post's `seq`, and drops the post whenever the room has passed that. It costs nothing.

**Test.** "a saved post from before the newest screenful does not stay below it" in `room.test.ts`, which failed first.
