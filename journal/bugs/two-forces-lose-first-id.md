# A post that two forces strand loses its first ID

**State:** fixed

**Found** by a model-run tester, on the real programs, in Go, HTTP and TypeScript. A force stranded a post, and its sender repeated it. A second force stranded that repeat, and the sender repeated it again.
The post was then served, but a deletion by the ID of its only ack got `invalid`. That does not happen if two bridges outside the shard were running, or once the first holders return. The history has the post's present ID.

**Cause.** A repeat names only the ID of the post's last ack, and the leader makes an [alias](force-returned-post-escapes-deletion.md) from that. The alias from the first ID to the second was lost in the second force.

**What was tried.** The Go peer was changed to name the first ID in every repeat. The tester's script then passed for Go and HTTP, in one run, and the unchanged TypeScript client still failed.
But no repeat then names the second ID, as the test below showed. That is the ID that readers and moderators had last, so the change only moves the bug to them. It was not kept.

**Fix.** The record itself [keeps the first ID](../first-id.md), and every seat that stores it adds the alias. A second recovery adds one from the ID in between. The leader tries every ID that the aliases lead to, and not only the latest.

**Cost.** Up to 164 bytes for the key of a recovered post, and an alias for each of its IDs.

**Tests.** `TestAPostThatTwoForcesStrandAnswersToItsKeyAndToEveryIDThatItHasHad`, on real processes, and `TestAPostThatTwoForcesStrandKeepsItsFirstID`.
