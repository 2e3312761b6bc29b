# When a denial is final

A bridge can say only that the grants it was shown do not allow a channel. A phone that returns after two days hears that
every time, and its backend would renew. A suspended user hears the same, and must be told within 5 s.

| rule | what failed |
| --- | --- |
| Only the primary's word for each channel ends a subscription. | A peer whose primary failed at the grant's end was never told. |
| Any bridge's denial ends them all after 3 s. | A returning peer lost them all, because its callback was backing off. |
| The same, and a denial wakes the callback. | A call that hung, two failures or a slow backend still lost them. So did any added grant that was still current: the bridge then welcomed the peer and denied its channels at once. A backend that signed with an unknown key was called every second, and no `denied` came. |
| **A denial starts an appeal** (`internal/renewal`). | |

Of the 24 returns in `TestAReturningPeerKeepsItsSubscriptionsIfItsBackendRenews`, the third rule lost the subscription or was late in 22.
The appeal passes all.

**One wait for all would not do.** To report a lapse within 5 s it could be 3 s at most. So a peer that was in touch when its
renewal fell due waits no longer, since its backend has had a quarter of the grant's life or more. Any other gets 30 s.

**Absence is measured by the wall clock too.** The monotonic clock stops while a device sleeps, so by it a phone is never away.
A jump of the wall clock can only lengthen a wait. The appeal's 30 s are judged when a bridge is heard, not by a timer, so
they cannot run out in a tunnel.

**A catch-up does not judge.** Passing its denials to the appeal was rejected: a slow reader can hand one in long after the
grant was renewed. It tries again until the peer ends the channel.

**A hanging call is cancelled, not raced.** Token sources often hold a lock through a call, so a second would wait behind it.

**What the first appeal got wrong.** Each has a test.

| fault | now |
| --- | --- |
| A peer that renewed while it was cut off found old denials in its link, and waited for a backend that was down: 30.5 s without messages, on a current grant. | A channel that a grant names is tried once before the backend's say. |
| The grant that ended a long lapse kept the appeal's 30 s gap, so one of 20 s lapsed again. | The gap ends with the appeal. |
| Any frame between a last try and its denial ended the appeal. The denial then began another, until the renewal fell due. | A denial within 10 s of the last try is final. |
| An app that kept subscribing on a rejected grant did not get back in, since each appeal ended as soon as the subscription gave up. | An appeal lasts until its call and the gap after it are over. |
| A peer that started offline learned nothing from its return. | Its first map counts as a return. |
| One with a stored map dialled nobody, and waited for its next call. | It probes two bridges with a handshake: every second while both fail, and every 30 s otherwise. A probe that ends failures is a return. With one bridge, a frozen one passed for an outage. Shorter gaps between calls were rejected: every such peer would hurry a backend that is down. |
| A peer with an added grant showed `connected` while a channel was held. | It is `stale`. |

## The rules, as built

A Go peer ends a subscription with a `denied` event only once your backend has had its say. Until then the subscription
delivers nothing and the peer is not `connected`. If a grant comes it goes on with nothing missed.

| When bridges deny a channel | The peer |
| --- | --- |
| Its latest grant is current, and leaves the channel out | Reports `denied` at once. |
| It holds a current grant that names the channel | Tries the channel once more, since the denial may be older than the grant. If that fails, see the last row. |
| It has been in touch since its renewal fell due, and got no new grant | Reports `denied` within 5 s of the grant's end. |
| It has been away or asleep for over 5 s since then, or bridges reject a grant that has not expired | Cancels any call of `Options.Grant` that is under way, and calls again at once. It reports `denied` if it gets a grant that does not help, or none in 30 s with a bridge in reach. |

A read or a send waits for the backend too, within its own 12 s. In the third row it [waits 3 s](bugs/history-denied-late.md), unless it is a `Subscribe`. In those 30 s the first call gets 10 s, and a failed call is repeated within 4 s. Otherwise a call gets 30 s, and the gaps
grow from 1 s to 30 s. The peer goes on asking after a `denied` event, so the app can subscribe again when access returns.

A peer that starts offline, with `NoWait`, calls `Grant` again within 3 s and two round trips of a bridge coming in reach. If the
outage ends within 4 s of the start, the peer may not notice it, and then waits out the 30 s of a call that hangs.
