# The chat page and the example app share their logic

**The problem.** Each had its own code for edits, read markers and typing, and each had bugs that the other had mended. The example
lost edits at a reset and the page did not. The page let go of expired posts and the example did not.

**The choice.** People copy `examples/chat-app` out of the repository, so it can import nothing but the client. A new public module of
the client would be a feature. So the shared classes live in the example, and the page imports them: `LiveState`, `Notes`, `Previews`,
`Unsent`, `ReadMarker`, `RoamingMarkers` and `Typing`. The timelines stay apart, since only the page's works from the device's storage.

## Unsent text

| option | result |
| --- | --- |
| No copy beside the outbox | The client stores a post some milliseconds after Enter, and removes a failed one before it says so. Both gaps lose text. |
| A copy of the outbox at `pagehide`, in one list, as before | It gave two bugs. The tab that writes is gone, and another that holds the list in memory writes over it. |
| One key for each text, from Enter until it is saved | Chosen. A text is written once, and its failure under another key, so no tab that is behind brings a text back. |

A copy that is in no outbox, and whose tab has ended, is shown as "not sent, unless an earlier try got through". It goes by itself if
its message is on the screen. The first form sent it again under its send key, so that the network would decide. A tester broke that
within the hour: browsers write `localStorage` seconds late, so after a kill the page published a cancelled edit and an expired post.
A mark for "the outbox has had it" would be lost in the same way, only more rarely, so the resend went.

[An earlier entry](bugs/page-loses-denied-post.md) turned this option down for putting
all text in a second place. It is there only until it is saved, and `localStorage` is the only store that takes a write at once.

## Edits

A waiting edit is read from the client's outbox, and the page keeps no state of its own for it. When it is saved, the follower brings
it up to 2.4 s later. Taking the saved value as final would be wrong if another device's later write had come first, so the copy takes
it and reads that message again.

Storing edits on the device would let a page with no network show them. It would also be one more place that a deletion must reach,
so such a page says "edits not loaded" instead.

A follower for each previewed channel would use up a device's 200. So the ten newest are followed, and the others read each minute.
