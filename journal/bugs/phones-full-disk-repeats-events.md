# After a moment of full disk, subscribing again repeated messages

**State:** fixed

A model-run tester of phones found it: the handler got 1, 2, `ended`, 2, 3.

**Cause.** When the cursor's write failed, the place in memory went with the subscription.

**Fix.** Steps whose write has failed stay in memory, as in [the bug of `stored`](typescript-stored-then-subscribe-skips.md). The next subscription writes them first, and so does `close`. `stored` includes them meanwhile.

**Cost.** They take memory until then, at most a subscription's backlog. If the disk is still full when the process ends, the next start repeats them, as after a crash.

**Tests.** "a moment of full disk repeats nothing" in `remount.test.ts`, and `readers.test.ts`.
