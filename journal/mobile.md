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

The client closes the peer to rest or to leave a network, and opens another to return. The other way was to teach the
peer to pause. Its uplink, grants, downloads and outbox each have timers, and one that was missed would wake the radio.
Closing leaves none, and a return then takes the path of a start, which the pass and the token already make short.

What must outlast a peer is small: each subscription's position, each follower's cursor, each watch's channels and
marks, and the last grant. A call that a change of network interrupts is repeated under the same send key.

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
