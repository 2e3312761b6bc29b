# `EventDenied` gave the channel's start as the cursor to store, so a reader got everything again

**State:** fixed

A model-run tester of the clients found it. A channel that was to begin after an ID was denied, and the program stored the event's cursor, as the documents say.

**Cause.** A cursor could name only a message, and such a channel has not been told of any.

**Fix.** The cursor of a channel that is stalled or denied before it has a place holds its position, in the field `Start`, and `At` gives that back. Saying that the event has no cursor would not have helped the programs that already store it.

**Cost.** A program that stores a cursor field by field needs a fourth field. Without it, it gets the whole channel as before, and loses nothing.

**Test.** `TestTheCursorOfAChannelThatIsDeniedAtItsStartStandsForThatStart`.
