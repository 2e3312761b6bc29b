# A displaced post keeps its first ID

## The problem

A post that came back after a force passed for a new one. Its first ID was known only to an alias that one leader added, and its order was kept only if its sender repeated it in time.
Model-run testers found nine bugs in that: [order](bugs/stranded-posts-return-out-of-order.md), [a second delivery](bugs/lost-records-never-handed-in.md), [two devices](bugs/retried-post-left-out-of-repeats.md),
[denied repeats](bugs/typescript-denied-repeats-are-overtaken.md) [twice](bugs/typescript-grant-passes-waiting-posts.md), [deleted](bugs/repeat-republishes-deleted-post.md) and [erased](bugs/old-bridge-saves-erased-repeat.md) text that returned,
[an ID that two forces lost](bugs/two-forces-lose-first-id.md), and [a retry that could not be proved](bugs/resaved-post-cannot-prove-repeat.md).

So the record now carries the ID under which it was first saved, and senders repeat nothing. The ID had to be under the chain's hash, so that a relay cannot forge it, and had to outlast erasure. Clients of 0.8.4 had to show the post.

## Where the ID goes

Only the last option was built. The others were judged by reading both parsers.

| option | why not |
| --- | --- |
| A new kind byte | Clients of 0.8.4 verify such a record and skip it. |
| The salt, which has an ID's size | Erasure drops the salt. A public salt would also let anyone guess a short deleted text from its hash. |
| A record of a new kind before the post | Old clients would see the exact send key. But a page can begin between the two records, and a postponed post would no longer keep its `seq`. |
| A suffix of the key that begins with the byte 0xff | Only the bridge that takes a send checks that its key is UTF-8. An old Go client would give its program a string that JSON, protobuf and databases reject or change. |
| A short printable suffix that bridges refuse in keys | A bridge of 0.8.4 would let a sender forge it, and old data may have it. |
| **A printable suffix, padded until the field has 129 bytes** | Chosen. Every seat, of 0.8.4 too, refuses a longer key than 128 bytes as it applies the log. An ordinary record costs one comparison of a length. |

## What clients of 0.8.4 show

The released program ran as the peer, and the released TypeScript source as a client, against five new bridges. Each posted once while the later survivor was down. The shard was forced, the TypeScript client posted again, and `network recover` ran.

| | Go peer, over HTTP and `shardline history` | TypeScript |
| --- | --- | --- |
| Live | Both posts, as `message` events | Both posts, in `messages` |
| History | Both, after the later post, with their user, sender and text | The same |
| `key` | `k2 first_id=01MBY01WET3WD0000000000002`, and spaces up to 129 bytes | The same form |
| A retry under the plain key | `201`, with the new ID | The new ID |
| A deletion by the first ID | Shows the post as deleted, and the deletion | Saved |

So an old app that matches a recovered post to its own by the key finds no match. That is the price of the choice.

## What goes by the first ID

- **The proof of a retry** tries the salts around the first ID's time.
- **Tombstones, traces and erasures** compare first IDs, so the deletion of any copy covers the others.
- **Aliases** are added by each seat as it stores the record, also in a refill. They count within one epoch too.
- **A postponed post** gets its logged ID as its first, if the shard is at level 1.

The walk through aliases used to take the one of the latest epoch. A restore can bring back the copy in between, so it now tries them all, up to 64.

## What went wrong on the way

- Level 1 is the first that a real shard reaches, so every new shard logs one more entry. That broke a test which expects an idle shard to log nothing; its setup now waits for the level.
- The same entry made seed 1 of `TestAShardWithTwoFullDisksConfirmsReadsWhoeverLeads` fail. The first guess was that the test only counted entries. But at level 0, at least 10 of 200 seeds failed too.
  After a power cut, the leader's unsynced commit index made a lagging full follower look current. The leader now also asks whether the third seat is ahead, and all 200 seeds pass.
- It also moved the simulator's random draws, so that a failover cost 2.67 handshakes against a limit of 2.5. That test assumed as many standbys as primaries on the dead seat, which now had 142 and 90.
  Over eight seeds the handshakes were 1.03 to 1.11 times the links that the seat had. The test now divides by those links, with a limit of 1.15, where the old one amounted to 1.25. Its seed and its other limits are unchanged.
- A postponed post's record is no longer what its logged entry alone gives, so a recovery from damage could not make it again. It now also tries the record with its first ID (`TestAPostponedPostIsMadeAgainFromItsLoggedEntry`, which failed first).
- Format 11 was meant to rewrite nothing. But a bridge of 0.8.4 outside the shard can merge a recovered post's tombstone, and files it under the long key. The upgrade looks for that.

## What it costs

A recovered post follows its sender's later ones by `seq`. Nobody rescues a post whose two disks are destroyed. A post's own device can [no longer delete it](bugs/force-returned-post-escapes-deletion.md) before the recovery.
In return, a Go peer no longer holds 4 MiB of acknowledged text, nor a TypeScript client 512 KiB.
