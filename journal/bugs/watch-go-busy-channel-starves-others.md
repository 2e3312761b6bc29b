# A slow Go watcher heard only of its busiest channel

**State:** fixed

**Found** by a model-run tester. It kept a deleted post's preview in a quiet channel for 45 s.

**Cause.** A channel kept the front of the line for as long as it had news.

**Fix.** It goes to the back after each event, as in TypeScript. That costs nothing.

An HTTP watch could also hold a written event back for 15 s, if the next one was withdrawn before it was taken. That was found by reading. It now holds one for at most 100 ms after the last, which `TestAWatchEventIsSentAlthoughTheNextNeverComes` checks.

**Test.** `TestASlowWatcherHearsOfAQuietChannelBesideABusyOne`, which failed first.
