# Tags in place of signature checks

## The problem

A peer checked one Ed25519 signature for each round that a parent brought, which is 1.2 a second in `seat`. On real hosts a check took 38 µs, against 17 with hot caches.
That was 15% of a peer's processor time, and the only large item in its profile besides the kernel.

## Options

| option | result |
| --- | --- |
| Check in batches | 13 µs each in a batch of 64, but a peer has one at a time. |
| Share a signer's table among the peers of a process | Not built. It would help only the lab's packed peers, and hardly in the million, where a process has few peers of each bridge. |
| Reveal a hash chain's key one round later (TESLA) | Not built. Each message would wait another tick, and safety would rest on clocks. |
| A tag that vouches for the run alone | A prototype saved 20%. But its relays passed on signatures that nobody had checked, so a liar could have an honest relay's children drop it. |
| Send all of a circle's tags to every member | Not built. By arithmetic it adds about 40% to a peer's bytes. |
| **A tag that vouches for the run and its seal, with each child sent only its own subtree's** | Below. |

`seat`, with 2,600 peers, 500 a process, on four cores of a busy machine. Three seeds, the builds in turn:

| | without tags | with them |
| --- | --- | --- |
| Signature checks a peer-second | 1.15, 1.15, 1.16 | 0.02 in each |
| A peer's µs a second | 254, 241, 261 | 208, 198, 214 |
| A bridge's cores, most of which is saving | 0.313, 0.302, 0.318 | 0.324, 0.311, 0.314 |

A bridge now makes one hash of one block for each member below a root, in each round of that member's channel, and encodes a frame for each root. A write grows by 16 bytes for the receiver and each peer below it.

## Why a relay gains nothing

[The wire](../docs/wire.md#signatures) has the format. The only change in what a peer accepts is one predicate, `genuine` in `peer/mesh/tags.go`: "the signature is valid" has become "the tag is valid, or else the signature is".

**It cannot forge.**

1. A bridge draws a random key for each link. It travels only over that link, which is TLS with both ends' keys proved. A peer takes a key only from its primary, and forgets it when the primary changes.
   A relay learns its own key and its descendants' tags, and neither tells it another key. Links over WebSockets, which may end at a proxy, are offered no parents and so get no key.
2. A bridge makes tags only for a seal that it has just signed. The digest covers the channel, the epoch, the `seq`, the chain hash, the signer, the signature and the proof, with lengths.
   The peer computes the chain hash itself, from the records that it was sent.
3. So a valid tag means that this very seal is valid for these very records, and the signature check would have passed. A guess succeeds once in 2^80, and a failed guess costs the liar its link.
4. The peer gives its primary no new trust. It already took that bridge's own pushes without a check.

**It cannot reorder or replay.** A run must still continue the peer's chain, in the present epoch, and pass the checks for rollbacks. Those come before the tag is looked at. An old tag is worth exactly what its old signature is.

**It cannot hide.** Gaps are still found by the heads in the bridge's own beats, which do not pass through relays.

**It cannot discredit an honest relay.** A tag covers the signature and the proof, so a relay that took a run by its tag passes on a seal that is valid. It passes its children's tags on unchecked, but a wrong tag is no offence: the child checks the signature.

A liar can strip or spoil tags, which costs its subtree what it cost before, and two hashes. It can add up to 8 KB to a run, which no window keeps.

## A second argument

A model-run tester, who had written none of this, argued it again from the code. It found [one flaw](bugs/tag-key-outlives-its-link.md): the key was at first a hash of the bridge's key and the peer's identity, and so was the same on every link. What follows is for random keys.

**The claim** is that a tag passes only where the signature would have. If so, a peer accepts the same runs as it did without tags, and all that held of order, gaps and rollbacks still holds, since that code never looks at a tag.
A tag that passes was made by the primary for this digest, or by someone else who has the key, or it was guessed.

1. **The primary made it.** It does so in one place, `carFor`, for the seal that it has just signed. The digest has fixed fields and then fields with lengths, so equal digests mean an equal channel, epoch, `seq`, chain hash and seal.
   So a tag cannot move to another channel, epoch or position. The digest lacks the network's key, but no tag key is used in two networks. An erased record has the hash of the whole one, under a signature too, and `Accounted` still refuses an erasure without its deletion.
2. **Someone else has the key.** It is sent only in `offer`, whose one caller returns first for a meshless member. A bridge takes that from the kind of link, and not from anything that the peer says (`TestOnlyANativeLinkIsSentATagKey`).
   A standby gets no key, also while it lends channels. Neither end stores or logs one. So a bridge's restart ends all its keys with its links, and tags from before are worth nothing.
3. **It was guessed.** Relays that collude, or that read the channel themselves, have their own keys and any number of their victim's tags with the digests. Their keys are independent of the victim's.
   A tag is 80 bits of one SHA-256 block whose first 128 bits are secret, so there is no length to extend. Searching for any one of a million peers' keys at once takes about 2^108 hashes.
   A blind guess can be tested only by sending it. With a false signature each miss ends the link, and with a true one there is nothing to gain.

**A removed bridge** is the one case in which a signature stops being valid. The map that removes it, or changes its key, also ends the peer's link to it, under the same hold of the peer's lock, and the key goes with the link. So tags and signatures lapse together.

**A seal that was never checked** is passed on only to children. By the claim it is valid, byte for byte, so a child of 0.8.0 accepts it. The exception is a primary that tags a bad signature.
That bridge could already push one to a root, which never checked its own bridge, and bridges are trusted not to lie. Applications get no seals.

**What a relay does gain** is the first four bytes of the identities below it, and the shape of that subtree. It can also make a child of its own whose four bytes match another's. That other then checks signatures.

## Beside 0.8.0

An older bridge sends no tags. An older relay drops the field, so the peers below it check signatures. An older leaf skips the field.
I played `bridge-killed` with 400 peers, about half of them 0.8.0, once on new bridges and once on old ones. Every promise held, and no run was rejected.

## What is left

A bridge knows only the edges that it has offered. Edges outlive a failover, so a peer that has moved checks signatures until it needs a new parent, and so do the peers below it. A repair has no tags either, for the peer that asked or for those below it.
