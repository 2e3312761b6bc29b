# A slow Go watcher heard only of its busiest channel

**State:** fixed

**Found** by a model-run tester. It kept a deleted post's preview in a quiet channel for 45 s.

**Cause.** A channel kept the front of the line for as long as it had news.

**Fix.** It goes to the back after each event, as in TypeScript. That costs nothing.

**Test.** `TestASlowWatcherHearsOfAQuietChannelBesideABusyOne`, which failed first.
