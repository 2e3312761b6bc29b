# The first ID of a post that was recovered in doubt deleted nothing

**State:** fixed

**Found** by a model-run tester. `Peer.Delete`, and so the HTTP API, answered "no message has the ID".

**Cause.** Such a first ID has only a time, and Go refused any ID without a `seq`. The seats had an alias from it all along.

**Fix.** Go leaves that judgment to the shard. Two doubtful posts can have the same time, so the leader follows such an ID only if it leads to just one message of the channel. Otherwise the deletion is invalid, and the present ID still serves.
Entries of state must still name the post by its present ID, and get an error otherwise.

**Cost.** Go no longer refuses such an ID by itself, so a wrong one takes a round trip to the shard. That was not measured.

**Tests.** `TestADoubtfulPostsFirstIDLeadsToItUnlessAnotherHasTheSame` failed first, by choosing one of two. `TestPostsThatOnlyTheLogOfADamagedCopyHasComeBackOnRequest` now deletes by such an ID.
