# After clocks that were ahead had been corrected, a resumed bridge again served expired grants

**State:** fixed

**Found** by a model-run tester. After a pause of 12 s, history, streams and tails returned a message that was posted 4 s after the grant's end.

**Cause.** A [recount](clocks-resumed-bridge-serves-expired-grant.md) noted how far a shard's stamps were ahead, and kept that figure. The stamps run at half speed, so the figure grew too long by 30 s a minute, and hid any shorter pause.

**Fix.** The figure shrinks at the same rate, but not below the lead of the home's trusted time.

**Cost.** None measured. While stamps are ahead, a date shows only half of a pause, so one of up to 2 s begins no recount.

**Test.** `TestStampsThatAreAheadHideNoPause`.
