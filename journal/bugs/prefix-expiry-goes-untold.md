# An export ended whole, and a tail was not told, after a prefix's retention had overtaken it

**State:** fixed

**Found** by model-run testers.

**The export** only warned, and then printed its end line and exited 0. It now fails if a channel has a gap, or lacks messages at its end, as it does [for the network's retention](readers-export-ends-whole-after-expiry.md).
A home also told of an expiry as damage if the two came together, and an export goes on past damage. They are now told one after the other.

**The tail.** A home parks a tail's walk between its requests, and handed it to any tail at that place. One from the start is not owed what had expired before it began, so another tail that took its walk got no `expired`.
The reverse happened too: once its walk had been dropped, a tail from the start was told of what it had never been owed. That would now have failed a sound export.
Its place now carries the channels' cutoffs from its start, until it has passed them. A walk goes only to a place with the same. Those cutoffs were at first lost when the tail went on from the home's latest messages, which a tester found.

**A first fix that lost** failed the export at every such notice. We thought that this would hit only an export that takes longer than the retention. A tester showed that one sweep is enough, about 30 s: an export goes by time,
so it comes late to a busy prefix's oldest messages. No large network could have been exported. Reading those channels first would keep even those messages, but a tail cannot choose channels. That was not built.

**Cost.** An export keeps an ID for each channel. It may lack a channel's first messages, if they have expired by its end, and says so.

**Tests.** `TestOnlyATailThatBeganAfterAPrefixsExpiryIsNotToldOfIt` and `TestATailThatGoesOnFromTheLatestMessagesIsNotToldOfAnExpiryBeforeItsStart` failed first.
`TestAnExportFailsIfAPrefixsRetentionLeavesAGapInAChannel` has the export, and `TestWhatAForceHasGivenUpHidesNoExpiryFromATail` the damage.
