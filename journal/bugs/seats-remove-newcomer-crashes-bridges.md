# Retiring a spare that healing was copying to crashed the other bridges

**State:** fixed

**Found** by a model-run tester, who ran `network remove` on the newcomer of a move. The other bridges panicked, twice all of them.

**Cause.** The healer stores each bridge's last report, whose names were checked against the map of the time. After the retirement, the newcomer's place in the map was -1, and the planner used that as an index.

**Fix.** One function, `seatReport.listedIn`, checks a report's names. It runs when the report arrives, and again at each new map.
The bridge's other lookups by name or key either test their result, or take the name from the map that they search.

**Cost.** None.

**Test.** `TestHealingGoesOnWhenItsNewcomerIsRetired`, which panicked first.
