# Under retention, one force reset an absent reader to the channel's start

**State:** fixed

**Found** by a model-run tester who checked the clients' record against the promises. The force lost seq 21, and the reader was told to discard all 20 before it, which it could not fetch again.

**Cause.** A reset goes to the last message that both chains share. Once that and the next had expired, the home knew only the time at which the epoch had ended, and answered 0.

**Fix.** As retention passes from one epoch to the next, a channel keeps the last ID of the earlier one. Refills and mendings carry those. A query among messages that have expired and are not yet swept now uses them too.

**Cost.** The store's format is 4, which 0.4.0 refuses. Each force adds 16 bytes to a channel. What expired under an earlier release still gives a reset to the start.

**Test.** `TestAResetKeepsWhatAForceKeptThoughThatHasExpired`, which failed first. The find holds.
