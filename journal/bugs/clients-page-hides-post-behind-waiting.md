# On the chat page, a post typed while an earlier one was waiting vanished, and was published later

**State:** fixed

**Found** by a model-run tester of the clients, in slow mode.

**Cause.** The page took a post up only if its first state was `queued`. Behind a held post the first state is `waiting`.

**Fix.** It takes up every post that is not saved, unless its message is already shown.

**Cost.** None.

**Test.** `room.test.ts`, "a post is shown whatever its first state is".
