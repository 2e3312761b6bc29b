# A bridge with a damaged network.map would not start, though it had sound copies

**State:** fixed

A model-run tester saw such a bridge exit at each start.

**Cause.** The bridge read its own copies only to merge them into the given map.

**Fix.** It logs the damage, and goes by the copy in its data folder or beside its notes. A missing file, or a map of a later format, still stops it.

**Cost.** The operator must replace the file. Rewriting it was weighed and left, since a mistyped `--map` may name a key.

**Test.** `TestABridgeWhoseMapFileIsDamagedGoesByItsOwnCopy`.
