# Bridges that a force unseated go on acknowledging posts, which are then lost without a choice

**State:** open

A model-run tester cut two bridges and a peer off, and forced the shard on the other side. Three posts were acknowledged on the far side, and none was in the history once the sides met.

**Cause.** The old pair needs nobody's word to go on in its epoch, and only a second force makes a shard contested.

**No fix has been tried yet.** The force could record the latest mark whose loss the operator accepted. A returning bridge with a later mark of that epoch could then stop the shard for a choice.
