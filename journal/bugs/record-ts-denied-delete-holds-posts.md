# A deletion that was denied during a bridge's fault held up or gave up the channel's posts

**State:** fixed

A model-run tester of clients' records found it. With an attempt unanswered at a frozen bridge, TypeScript's next post waited 15 s, and Go ended the deletion and the posts behind it as unknown.

**Cause.** Both took the leader's "that message is another's" for the end of a grant, which says nothing of other attempts.

**Fix.** In Go a leader's denial settles a deletion, unless the peer has shown a grant to moderate the channel, under which another attempt could pass. In TypeScript a failed deletion sets no barrier, since its order harms nothing. Go had also called a deletion denied when a grant to moderate alone had ended, though an attempt was open. That is now unknown.

**Tests.** `TestALeadersDenialSettlesADeletionThatNoAttemptCouldMake`, and "a deletion that is denied beside an unanswered attempt holds up no post" in `sender.test.ts`.
