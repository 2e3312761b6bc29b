# Bridges that lost their map files at an upgrade deleted messages by an old retention

**State:** fixed

A model-run tester upgraded from 0.7.0 without the bridges' own map files, and shipped a map to which an old folder had added a host. All five saved posts expired.

**Cause.** The store knew only its map's version, and [any higher one passed for it](higher-version-taken-for-newer-map.md).

**Fix and cost.** They are those of [the force that overrode a lost map](access-force-overrides-lost-map.md). A map of an earlier format counts by its own version, and not by that of the facts which were added to it.

**Test.** `TestAHigherVersionFromAnOldFolderDoesNotMakeUpForALostMap`.
