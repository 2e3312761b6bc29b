# A restore that never began stops senders' repeats

**State:** fixed

**Found** by a model-run tester, on the real programs. Two holders died with a post. The operator began a force with `--empty`, killed the command once its map was out, and forced from the real survivor.
The sender never repeated the post, in 2 of 2 runs. The fix for [repeats after a restore](repeat-republishes-deleted-post.md) had caused this, so no release has it.

**Cause.** A force from a backup or from nothing names its epoch as the last restore, and names no epochs to repeat. The next force inherited both, whether or not that epoch had begun.

**Fix.** A force passes over a restore that the operator never saw begin, and of which no bridge that answers has a copy or a mark (`Survey.lastRestore`). It then names the unheard holders' epochs again.
`Unbegun` could not decide this, since it is never set for a survivor that holds nothing.

**Cost.** The map no longer says which restore came before the one that was cut short, so the last epoch that ran is taken for it. Senders repeat that epoch's posts, and earlier ones return only if a bridge hands them in.
A restore that began unseen, and whose every witness is silent, is passed over too. The next force is then a plain one from a seat that lags.

**Test.** `TestARestoreThatNeverBeganStopsNoRepeats`.

**Since then.** That test went in 293086f7, when `network recover` replaced the automatic hand-in.
