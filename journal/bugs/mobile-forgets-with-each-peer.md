# The mobile client forgot what its last peer knew

**State:** fixed

**Found** by a model-run tester, in six scripts and three leads, before the package was released.

| how it showed | what was lost |
| --- | --- |
| After `networkChanged()`, an earlier write overwrote the last one. | The queue, so the calls raced into a new one. |
| After `background()`, a repeat overwrote a later write. | The order of writes. |
| A marker that was given in the background got no `reset`. | It was overwritten by the last head. |
| `stalled` was never followed by `resumed`. | What the handler had been told. |
| With no free file descriptor at `foreground()`, the client never connected again. | The peer. Nothing tried again to open one. |
| Every signal in the background failed. | The connection that the call had begun. |
| Changes of network kept a write blocked for over 40 s, and repeated a lasting signal. | The write's deadline, and what had been heard. |
| A second client could open a resting one's folder. | The lock. |

**Cause.** The client closed its peer to rest or to change networks, and opened another.

**Fix.** [One peer lasts as long as the client](../mobile.md#resting-and-changing-networks), and can rest. The sessions, the cache of grants and the repeating of calls are deleted. A signal waits its 3 s for a bridge.

**Cost.** A resting client keeps its peer's memory. Offline, a signal fails after 3 s and not at once. After a return, a watch can give the head that its bridge has before the newest.

**Tests.** `mobile/client_test.go`, on virtual time. The lack of file descriptors has only the tester's script, since a return opens no file now.

**Beside it.** A Go or mobile watch had no event while a failing backend left its peer without a grant. It now says `stalled`, as in TypeScript (`TestAWatchStallsWhileTheBackendLeavesItWithoutAGrant`). A phone that returns with an expired grant is now like any Go peer that has slept: after 30 s of a failing backend, its streams end as `denied`. They used to wait in silence.

The first fix let such a failure end a watch that was paused in the background, which a model-run tester found. A muted watch now takes no verdict (`TestAPausedWatchOutlastsABackendThatIsDownInTheBackground`).
