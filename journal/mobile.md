# The package mobile

**The problem.** Kotlin and Swift had no client. `gobind` skipped `Open` and 18 of `Peer`'s methods, since it binds no
iterator, map, function, unsigned number or slice other than of bytes.

## One peer for both phones

| option | why, or why not |
| --- | --- |
| **A thin Go package over the peer** | Chosen. Failover, cursors and the outbox stay written once. It costs 12.9 MB for arm64, or 4.5 MB compressed. |
| Clients in Kotlin and in Swift | Smaller, but the protocol is already written twice, and neither could be tested here. |
| JSON strings across the boundary | Fewer calls through JNI, but the app would get no types. |

## Resting and changing networks

One peer lasts as long as the client. To rest, it drops its links, its uplink forgets the path, and its hub stops the one
timer on which all cores depend. The outbox's lanes wait for its waking. A change of network is the same, without the pause.
Watches stay open and unread, and are kept from the links that a call makes in the background. Subscriptions, followers
and listeners are closed there, since a cursor says all that they need.

At first the client closed its peer and opened another, so that no timer could be missed. We thought that little had to
outlast a peer. A model-run tester [showed otherwise](bugs/mobile-forgets-with-each-peer.md): the order of writes, their
deadlines, a watch's markers and stalls, and the folder's lock were all lost. Copying each into the client was begun and dropped.

## Where a subscription starts

`subscribe` cannot wait for the network, so "now" must be a time. Messages have no time of saving, only their stamps.

| option | why, or why not |
| --- | --- |
| The head that the first answer has | It misses all that is saved until the phone connects. |
| The network's time at the call | It misses the posts that are being saved just then. |
| **15 s before that, as for a stalled channel in Go** | Chosen. It also brings the messages of those 15 s. |
| The same, and the home moves it back past any change of leader | Built and dropped, except after `stalled`. In an idle shard such a gap spans the whole silence, so old messages came. |
| **The same, but only if the home has committed a message late since** | Added. An election in an idle shard commits nothing late. |

## Cursors

A cursor is written at most once a second for each channel, after the handler has returned. A write for each message
would cost two syncs, and would still not make the app's own change and the cursor one step. An app that needs that
stores `event.cursor` itself.

Each subscription is a Go subscription of one channel. One shared by all would save requests at a return, but a slow
handler would hold up every channel.

## The test

No phone, emulator, NDK or Xcode was at hand. `mobile/build-jvm` builds gobind's own Android bindings for a JVM on Linux,
with stand-ins for Android's log and `Context`. The Kotlin example then runs in a network namespace whose only way out
is a proxy on port 443. What this cannot show: Android's and iOS's certificate stores, their handling of sleeping apps,
the battery, and anything in the Objective-C bindings.

## Times

From Kotlin on a JVM, over `ws://` on loopback, with four bridges on the same three cores. These are medians of one run.

| call | time |
| --- | --- |
| A post of 100 bytes or of 128 KiB, until it is saved | 3 ms; 10 ms |
| Each of 5,000 posts in a row, most of it the outbox's syncs | 1.6 ms |
| One message; a page of 50; of 5,000 | 4; 4; 50 ms |
| A catch-up of 5,000 messages, each through the handler | 88 ms |
| From the background until 1, 20 or 500 subscriptions have caught up | 35; 41; 170 ms |

The one fault that this showed: the JVM never exited, because gobind attaches Go's threads as ordinary ones. `build-jvm`
makes them daemons.
