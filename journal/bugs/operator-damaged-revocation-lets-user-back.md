# A flipped bit in the folder's revocations let a banned user back after a restore

**State:** fixed

A model-run tester flipped one bit in `network.map.revocations.1`, rebuilt every host from an older backup, and forced the shard. The force and the check passed without a word, and the revoked user posted.

**Cause.** The commands read the file as a bridge does, which passes over a damaged line because it fetches what it lacks. A folder fetches from nobody.

**Fix.** The file reports its damaged lines, including two that a damaged line break has joined. A force refuses, in its preview too, and `network check` fails. Both name the line and say how to repair it.

**Cost.** A line that a power cut or a full disk has torn looks the same, so the operator must delete that too.

**Tests.** `TestAForceDoesNotBeginWithoutAllThatItsFolderHasNoted` failed while the force went on after such an error. `TestNoFlippedBitDropsAFoldersRevocationUnnoticed` tries every bit of a file.
