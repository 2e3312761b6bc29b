# A dropped issuer's user went on while the leader's notes hung

**State:** fixed

**Found** by a model-run tester, who made the syncs of a leader's `--notes` folder hang while an issuer was dropped. Forty seconds later that issuer's user posted, read, and deleted another user's post.

**Cause.** A bridge stored a map before it acted on any of it, and waited without limit for the copies outside its data folder. Meanwhile it went on leading by the old map.

**Fix.** A bridge now keeps the facts that it has heard apart from those that it has stored (`internal/bridge/trust.go`). Grants, warrants, revocations and new links of bridges are judged by what it has heard, which waits for no disk.
A change of the issuers or the retired keys also travels on the links between seats, as bans do. So it reaches a bridge whose trunks are stuck behind an earlier map.
A map or note outside the data folder gets 3 s. After that the bridge goes on, as it does when such a write fails.

**Cost.** A bridge whose notes take over 3 s confirms a map that only its data folder has so far. Older bridges skip the new frame between seats.

A tester also suspected that such a leader expires messages by its old retention. By reading it does not, since a leader goes by the longest retention among the seats that are in touch.

**What is left.** While the data folder's own write hangs, a retired key keeps the links between seats that it already has.

**Test.** `TestABridgeThatCannotStoreADropStillEndsTheIssuersGrants` and `TestABridgeFollowsTheMapWhileACopyOutsideItsDataFolderHangs`, which both failed first.
