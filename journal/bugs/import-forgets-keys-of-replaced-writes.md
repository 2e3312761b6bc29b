# After a move to a new network, the repeat of a replaced write overwrites the later value

**State:** fixed

**Found** by a model-run tester. A backend wrote a value under a send key, and replaced it. After an export and an import, it repeated the first write, which was saved again.
A cleared value came back in the same way, and a repeated clearing removed a later value. The old network had turned all three away.

**Cause.** An export had each current entry, with its send key. The keys of the writes that have ended stayed behind, and a repeat says nothing of its age.

So did the keys that only a forced shard's tombstones hold: those of stranded writes that were not saved again, and of deleted posts that the force had lost.
A deleted post that is still in its channel and a recovered one always took their keys along. An expired post's key is free in both networks.

**Fix.** `export --state` [prints those keys, and the import holds them](../moved-keys.md).

**Cost.** An export has two more kinds of line, `ended` and `held`, and with read markers there are far more keys than entries. A shard that has imported held keys looks for them before a send. Nothing was timed.

**Tests.** `TestARepeatAfterTwoMovesWritesNothing` and `TestTwoMovesKeepTheSendKeysOfWhatAForceHasLost` in `test/e2e`.
