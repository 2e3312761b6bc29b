# An empty bridge ended two seats' doubt, and the only copy was deleted

**State:** fixed

A model-run tester stopped the one seat that had 20 posts which the other two lacked. Healing seated an empty bridge, the doubt ended, and the first deleted its copy on its return.

**Cause.** A leader in doubt filled a vacancy with any bridge, and a comparison with an empty seat shows no difference.

**Fix.** A leader in doubt seats only the bridge that is away, whether healing or an operator asks.

**Cost.** If that bridge is gone for good, the shard needs a force, also in the doubt that follows an upgrade from format 2.

**Left.** By reading, a seat that dies before the leader has compared with it can still be replaced. Its data [then stays](leads-healing-deletes-copy-from-before-force.md).

**Test.** `TestAnEmptyNewcomerEndsNoDoubt`.
