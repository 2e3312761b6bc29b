# Several tabs share one client

## The problem

A storage serves one client, so a user's second tab got `locked`. A model-run tester who built a chat app had to write a SharedWorker to get around it.

## Where the client runs

Only the last of these was built. The others were weighed by reading.

| option | why not |
| --- | --- |
| A device for each tab | A closed tab strands its unsent posts, and each tab costs the bridges two links and one of the user's places. |
| A SharedWorker | Every bundler needs its own setting for the worker's script. The `grant` callback lives in a page, and so does the witness in `localStorage`. |
| Every tab writes the one storage | Two outboxes would repeat and reorder each other's posts. |
| **One tab is the host** | Chosen. It needs only Web Locks and BroadcastChannel. A change of host is a restart, which the outbox already survives. |

The price is that a browser can freeze the host. So the client moves to the tab in sight, and no tab queues for the lock, because a frozen tab would be given its turn too.

The host's own tab goes through the same messages as the others. That leaves one path to test, and lets the host give up its part without the app noticing.

## A frozen host

At first a host that froze while it was the only tab locked every new tab out. On a phone that is the ordinary way to follow a link. Only the last of these options was built.

| option | why not |
| --- | --- |
| Give up the storage on the `freeze` event | Safari has no such event, and closing a client takes writes. |
| Steal the locks, and no more | The thawed page may write before it hears of the theft. Both outboxes number their posts alike, so it could overwrite its successor's post. |
| **Store a fencing token, then steal the locks** | Chosen. Each write reads the token in its own transaction. A storage that is never taken over has no token, so the format stays. |

A tab deposes a host only if that page holds both the host's lock and the storage's. So it never takes a storage from a plain client, which may be too old to check the token.

The tests freeze a page with the debugger, since headless Chromium did not freeze one on request. In 22 runs a host was stopped while both tabs posted 16 or more times a second.
The other tab took over in 9. In 13 it waited for the thaw, because a transaction that a frozen page has open blocks the token's write. No run lost, repeated or reordered anything.

## Calls

A tab's client is made from the method names of `Client`. A call's arguments and result are copied as data, with errors and posts restored on the other side. A call that takes a handler becomes a stream.
The next host gets every open call again, in order. So a new call needs no code for tabs, as long as a repeat is harmless. `send` has the tab choose the key for that reason, and `watch` keeps its list of channels.

## Subscriptions

Two tabs can stand at different places in one channel, and the storage has one cursor.

- Handing one subscription's events to all tabs, with `history` for those that are behind, would have repeated the rules for resets, expiry and gaps. One stuck tab would also hold up the rest.
- Restarting that one subscription from the earliest tab's cursor checks only that cursor against a rollback.
- **Each tab gets a whole subscription,** and they share the channel's one join at the bridge. Live messages cross the network once. A catch-up crosses once for each tab.

Only a subscription that begins at the stored cursor stores. If that tab goes, moving another's into its place would make the stored cursor jump, which clears the stored messages. So a keeper subscription stores instead, never ahead of what some tab has handled.

A second `Join` is not harmless, as was first assumed: the bridge forgets what it has sent to that peer, and might skip a push that the first subscription still awaits.

## Cost

These are from Chromium on two cores that also ran the bridges, with a plain and a shared client in turn, four times each.

| | plain | shared |
| --- | --- | --- |
| From `send` to saved, mean of 50 | 7.2 to 11.0 ms | 7.8 to 10.5 ms |
| Catching up on 10,000 posts of 1 KB, with each payload copied apart | 137 to 211 ms | 344 to 411 ms |
| The same with each batch cloned whole, as now | 150 to 219 ms | 295 to 385 ms |

So sharing adds about 15 µs to each message, also in a lone tab. A direct path for the host's own tab would remove that, and was left out to keep one path.
From closing the host until another tab's next post was saved took 120 to 129 ms, in three runs.

## What the tests found

Showing the connection's state earlier exposed an uncaught rejection when the browser closes the database during a read. Reads now leave that to their requests.

`tabs.test.ts` has three tabs post 40 times a second each, and closes five in turn, mostly the host. No post is lost, repeated or reordered, and every tab reads an unbroken stretch.
