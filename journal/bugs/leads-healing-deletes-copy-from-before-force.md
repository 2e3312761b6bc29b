# Healing deletes the only copy of what a force lost

**State:** open

A model-run tester brought a bridge back after a force. Healing gave it a seat, and it discarded the only copy of ten posts.

**Cause.** A learner empties data of an earlier epoch, and the planner does not know who has such data.

**Plan, untried for lack of time.** List those shards in `Vitals`, and add the bridge to each one's `Barred`. There is no test yet.
