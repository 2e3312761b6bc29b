# A bridge that restarts in a surge and then leads refuses light users

**State:** fixed

**Found** by a developer, in the audit's `surges` on five cores. A bridge took its lead back 5 s after its restart. In the next second light users were refused with hints of up to 10 s, and a phone's post took that long.
One of four runs of 2e0afbd was as late, and was not traced.

**Cause.** Habits are learnt only in calm, so that a flood never becomes one. A seat that had seen no calm took every channel for one that gets a post in 20 s.

**Fix.** In a bridge's first 10 s, what its seats see another leader save counts as usual, whatever the pressure.

**Cost.** The part of a flood that was let through in those seconds becomes habit on that bridge, until calm wears it off. A leader that has followed for less than 10 s knows only part of each habit.

**Test.** `TestASeatThatStartsInASurgeTakesWhatIsSavedForUsual` in `internal/home/admit`, which failed first. `surges` then held in six runs of seven. The seventh met [another bug](surges-flooders-doubts-are-late.md).
