# A TypeScript client's denied repeats are overtaken by its later posts

**State:** fixed

**Found** by a model-run tester, on the real programs. A force stranded a client's posts, and its backend took the right to post away and gave it back while the client repeated them.
A post that was made during the backend's call came before all the stranded ones, in 5 of 5 cases. With 800 stranded posts and a new grant in their midst, the last 324 came before the first 476. Nothing was lost.

**Cause.** Each repeat has an appeal of its own. `Outbox.failed` takes a denied one out of its lane and [puts it back](typescript-forgets-denied-repeats.md) among the recent posts, and the rest of the lane goes on under the next grant.
Within an epoch, `Sender.push` took repeats up again only for an empty lane. The Go peer denies all the posts behind a denied one.

**Fix.** The outbox notes the grant under which a channel's repeats were denied. Once another grant lets it post there, it puts them back before the channel's waiting posts (`Outbox.resumeDeniedRepeats`).
They keep their appeals, since new ones would each ask the backend for yet another grant.

**Cost.** The waiting posts are sent once more, behind the repeats.

**What that left open.** A post that [leaves just before the next grant](typescript-grant-passes-waiting-posts.md) can overtake them.

**The last fix.** Senders [no longer repeat](../first-id.md) acknowledged posts, and the code above is gone. A recovery needs no grant of the sender's, and its posts are marked.

**Test.** "recovered posts are marked, sort by their first IDs, and answer to their keys and first IDs", in `stranded.test.ts`. The client loses its right to post across the force, and gets it back.
