# Beside a full disk, healing picked a seat that could not move

**State:** fixed

**Found** by a model-run tester, on the real programs. With one disk full and a second low, healing barred both spares in turn, and posts were refused for good.

**Cause.** The healer called a seat movable if the other two were cleared. The leader moves it only if they also keep up, which a full one does not.

**Fix.** A seat is reported to the healers as cleared only while `Status.KeepsUp` holds, which `/readyz` and `/safe-to-stop` go by too. A newcomer is not passed over if a holder that would stay was behind during its 30 s.

**Cost.** A bridge that has left a shard keeps its copy while one of the holders is behind. A holder of 0.8.2 still reports itself cleared while it is behind.

**Test.** `TestHealingDoesNotCountOnASeatThatIsOutOfTouch` and `TestANewcomerThatWasOfferedNothingIsNotPassedOver`. The second also failed with a first fix, which looked at the holders only at the end of the 30 s.
