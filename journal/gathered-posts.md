# Posts in large channels share an entry

## The problem

The aim was half of Centrifuge's time for a delivery to a phone. Earlier profiles had put saving at 13% of a bridge, and the plan left it alone.
Those were taken on full cores, where posts queue and so share their entries. On idle cores, as the comparison runs, each of the `phones` row's 147 posts a second had an entry of its own.
Saving then took 131 ms of each bridge's second, and the wake-ups that it causes came on top. The whole target is about 315 ms.

An entry costs three syncs, three lines of the witness, six writes between bridges and their wake-ups, whatever it holds.

## The options

| option | verdict |
| --- | --- |
| Gather for 4 ms while sends overlap, as [the unreleased work](save-path.md) did | It gained nothing at 150 posts a second, by that entry's figures. |
| Gather all posts for longer | Not built. It would slow a club's talk, and hold a program that waits for each ack to 20 posts a second. |
| Propose just before each tick | Not built. It would add no wait to a delivery, but each bridge has its own phase, and an ack would take up to 400 ms. |
| **Gather for up to 50 ms, only where the readers wait for a round anyway** | Built, as `admit.Gathering`. |

A post waits only if its channel has 100 subscribers or more, an entry has left in the last 50 ms, and its user has not just posted. Anything else takes the waiting posts along, so the order never changes.
The 50 ms count against the message's [one second of holds](one-deadline.md).

## What it gains

In one profile of each, with the row's posts and a third of its phones, saving fell from 131 to 48 ms a second, and Go's scheduler from 74 to 58. A bridge wrote 170 times a second to the others, in place of 411.

The price is up to 50 ms on such a post's ack and delivery. With all that round's changes, the median delivery went from 451–459 to 475–492 ms.
So the comparison now lets Centrifuge gather for 850 ms, where it had 800. That made Centrifuge about 4% cheaper.
