# One damaged erasure let a restore bring back every erased user

**State:** fixed

A model-run tester flipped a bit in one user's entry of `network.map.erasures.1`, and restored all hosts. The force warned only of that entry, and all 10 posts of another erased user were served again.

**Cause.** The fix that gave the entries checksums made `readErasures` return the sound ones beside an error. `GiveErasures` still gave up at any error.

**Fix.** It gives the sound entries, and then reports the damaged ones. This costs nothing.

**Test.** `TestADamagedErasureKeepsNoSoundOneBack`, which failed first.
