# After a restore, the chat page showed a channel as empty although 30 of its messages had survived

**State:** fixed

**Found** by a model-run tester of the clients.

**Cause.** A `reset` to before all that was loaded left no message, and the page knew its place only from its messages.

**Fix.** The room keeps the reset's place, so it knows that there are earlier messages, and loads a screenful.

**Cost.** None.

**Test.** `room.test.ts`, "a reset to before all that is loaded brings back the messages that survived".
