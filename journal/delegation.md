# Acting for a user, and shutting one out

## The problem

A model-run tester built a chat app on 0.6.0. Its backend could not check a post before it was saved: afterwards, a reader saw all 30 bad posts, typically for 102 ms.
A peer process for each user took 3.4 MB apiece. One bot for everybody was held to one user's 200 posts a second, its authors could not delete, and `erase` missed their posts.
A user who had been revoked in a club's channel still read its threads, and the grant for direct messages could block nobody.

## Who is the sender

| option | verdict |
| --- | --- |
| Bridges call a webhook before saving | Not built. It puts somebody else's server inside the 5 s of every post. |
| A backend shows each user's own grant | Not built. It costs a signature check for each user, and a link holds 64 grants. |
| The send names a user, and the first bridge checks `act_for` | Chosen. Keys, order, limits, deletion and erasure already go by the user in the logged send, so the home needed no change. |

An earlier bridge overwrites the user with the link's. It would have saved Ada's post as the backend's. So the send carries feature level 1, which such a bridge refuses.
Over a WebSocket the signature covers the user, since a proxy could otherwise change it. Senders keep a queue for each user and channel, so that one user's slow mode delays no other.

## What a user's revocation means to a backend

A revocation voids the grants up to a date, and a later grant lets the user back in. The plain reading compares it with the backend's grant.
But a backend renews that on a timer, so a ban would end at some moment within the hour, without anybody having decided so.

The other plain reading is that a revocation holds for as long as it lasts. Then nothing could undo one that has no `exp`.

So a backend's grant counts as later only for the users that it names under `readmit`. The price is that an app which revokes merely to narrow a user's rights must readmit that user, or revoke only under the prefix that it takes away.
That mistake ends in a denial which names the claim. The opposite mistake would have been silent.

The leader checks both the user's and the backend's revocations again, in case the first bridge has missed one.

## Exceptions and prefixes

Unknown claims are ignored, so an `except` in the wrong place would leak without a word. It therefore works in both places where one might write it: beside `read` and `post`, and inside them.

A ban under a prefix is a ban of one channel with a flag. With a field of its own, an earlier client would have taken it for a ban from everything.
Its receipts sign the flag, so a bridge that does not know it cannot help to confirm one.

## Measured

`BenchmarkPostingAsUsers` ran one Go backend and three bridges on three shared cores. It saved 11,000 to 12,100 posts a second as 100 users, and 10,000 to 12,300 with a new user for each post (three runs each).

The audit's `moderation` now sends a third of its posts through a backend, and makes a third of its revocations by prefix. Its first run failed through my own mistake in the load: it repeated deleted posts from another device, which gets `key_reused` by design. With that mended, the same seed held.
