# The repeat of a write that its client has forgotten overwrites a newer value

**State:** open

**Found** by a model-run tester, as [state-retry-of-unsaved-write-wins](state-retry-of-unsaved-write-wins.md). This is what [the order of writes](../order-of-writes.md) leaves of that.

**How it shows.** Write A fails unsaved, and write B to the same entry is saved. The app repeats A under its key, through a client that has no record of A. That is another device, one that has restarted without a storage or a folder, or one that has had 50,000 unsaved writes since. A then overwrites B.

**No fix is possible** while a repeat is only a call with the same key. Take an app that chooses its own keys, and two histories:

1. The device is offline. The app writes A under the key `k`, and is refused. The program restarts without a folder, connects, and saves B. The app writes A under `k`.
2. The same, but the first call is never made.

No packet left the device for the first call, and the restart took all that the client knew of it. So at the last call every bridge and the client are in the same state in both histories, and get the same arguments. They must do the same. In the second history A is the newest write and must be saved, so it is saved in the first. The same holds if a crash cuts the first call short before anything is on disk, and for any client whose memory is bounded, once that is full.

**Would a number from the first try help?** That was proposed, with the home keeping the highest for each entry. But somebody must bring the number to the repeat, and in the first history only the app is left to do so. Its key is a text that it has chosen.

| option | why not |
| --- | --- |
| Put the number into the keys that the client makes up | It does nothing for an app's own keys. And a run without a folder cannot number its writes after an earlier run's, except by the clock. A first try is often made offline, where that can be days off, and a slow clock would have new writes dropped and called saved. |
| Have the home remember the keys that it has refused | It does nothing for a try that never arrived. And a refusal would need a write to two disks, just when the shard is overloaded or has no quorum. |
| Let the app say that a call is a repeat | That is a new call, and the home still could not tell whether B came before or after A's first try. |

**What was mended.** The argument had also been used for a crash after the app had an outcome. It does not cover that, and [that is fixed](crash-after-outcome-forgets-order.md).

**Test.** `TestTheRepeatOfAForgottenWriteLeavesANewerValue` is expected to fail.
