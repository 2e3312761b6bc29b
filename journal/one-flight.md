# A return in one flight

## The problem

Four phones in five needed 8 to 21 s to be back, and the bridges' processors set that time. A study put a phone's return
at 1.4 ms, of which a prototype saved 0.5. That prototype was unsafe: its token never expired, and its join skipped the
check for rollbacks. The target is 1,400 returns a core-second, or 714 µs each.

`BenchmarkReturn` in `test/returns` measures it. A crowd in another process returns to three bridges that share one
thread. Each phone has four channels, drawn unevenly, and 50 watches, and checks that it gets what it missed. The figure
leaves out what the bridges use while idle.

## What each change gains

**The target is missed.** The machine was full of other work, and one variant's figure drifted by a third within
minutes. So the variants of a row ran at the same time on the same two cores. Compare only within a row and a position.

| change | µs a return without it | with it |
| --- | --- | --- |
| The token, for a phone | 2,479, 2,231, 2,134 | 2,065, 1,844, 2,146 |
| The same, if the phone shows a new grant | 2,479, 2,231, 2,134 | 2,163, 1,930, 1,919 |
| The token, for a native peer | 1,420, 1,588, 1,453 | 1,316, 1,424, 1,442 |
| The join confirms, in place of a read | 1,916, 2,052, 1,712 | 1,734, 1,618, 1,411 |
| Both, for a phone | 1,916, 2,052, 1,712 | 1,577, 1,546, 1,145 |
| TLS resumption, on top of both | 1,577, 1,546, 1,145 | 1,359, 1,359, 1,178 |
| Keeping the pass and pages' seals, with other work of that hour | 2,435, 2,229, 2,365 | 2,479, 2,231, 2,134 |
| `GOGC=300`, on top of both (not taken) | 1,442, 1,345, 1,441 | 1,324, 1,311, 1,357 |

The second-last row is within the noise, although a profile had shown 65 µs of those signatures. Posts in the first
flight save a round trip, and their time was not measured.

## Where the time goes

This is a profile with the token and the confirming join. The whole was 1,720 µs, idle work included.

| part | share |
| --- | --- |
| The TLS handshake. Its key exchange, X25519 with ML-KEM, is 21%. | 38% |
| Frames after the `Hello`, mostly the 50 watches | 12% |
| The upgrade, the token, the grant's JSON and admission | 10% |
| The collector. A return allocates about 135 KB, half of it in `crypto/tls`. | 9% |
| The timer: beats, writes and confirmations | 7% |
| Quorum checks in the seats | 4% |

System calls (9%) and the growth of stacks (5%) lie partly within those. The handshake alone took 570 to 690 µs here,
and 415 on the study's machine. So on this one the floor is nearly the whole target. What is left to try is a collector
that is lazier in a crowd, fewer allocations, and an upgrade without `net/http`.

## The token

It lists digests of the grants and the pass whose signatures a bridge has checked, and grants nothing. So bans, expiry
and the rest needed no new code. A grant's digest includes its issuer, and is looked for only under the map's issuers.

| option | verdict |
| --- | --- |
| One key for all bridges | It must be handed round, and changed at each retirement, since the retired bridge knows it. |
| **A key for each pair of bridges,** by X25519 of the keys in the map | Chosen. Nothing is stored or exchanged, it outlasts restarts, and a retired bridge knows no key that another accepts. Gateways behind one URL can put a shared key in `Mint.secret`. |
| The secret in the clear | A proxy's log would then let anyone read as that device for a day. It is encrypted to the device's key, at one X25519 for each new token. |
| Renewing under the old secret, to spare that | A bridge could then swap a token that it had forged for one that outlasts its retirement. Instead a renewal waits 15 to 30 s, until the crowd has passed. |
| The token in place of the signature and the grants | A refusal would cost a round trip, and an older bridge would need its own path. They go beside it, for about 150 bytes more. |

Any bridge can make a token for any key. That gives it no reading that its feeds do not, and a WebSocket's sends are still
signed. But it could have posed as another bridge or an operator, so a token proves a key only for a peer's roles.

That was not enough, as a model-run tester showed. A stolen key could vouch for a grant that nobody had signed, and an honest
bridge's renewal copied the digest under its own key. The grant then outlasted the retirement for ever, and so did an open link.
Now a link keeps the proof and the grants that it took on a token's word. They are checked before a renewal, and when the
maker is retired, and a link for which one fails is closed. To close all of the maker's links would have made a crowd of each
retirement. It costs a grant's text for each link, and usually two checks for each renewal; the time was not measured. A pass is
not checked again, since it gives no rights. The tests are in `test/returns/retirement_test.go`.

## The join

A read told a returning client four things. The join now tells them from the window, or leaves the channel to a read.

| the read's check | the join's |
| --- | --- |
| The cursor is on the home's chain, and this is the head. | The window has the cursor's hash, and a quorum's word from after the join covers the feed. A rollback meanwhile confirms nothing. |
| The epoch | The answer names it, and the client compares it with its map. |
| Deletions and retention | Messages of over 10 s ago go only if the home has spoken within 2.5 s, and none goes that retention may have reached. |
| Rights, and a stalled home | Rights are checked again at the answer. A home that is stale, or silent for 0.5 s, confirms nothing. |

At first a home that was 50 ms late confirmed nothing either. With 14 processes on two cores the confirming variants
then failed, probably for that reason, so the limit is now that of a stale home.

A Go peer that keeps running never needed the read, unless it had been away for over 10 s. Now that is two minutes.

**A program that starts again still reads,** since a stored Go cursor has no hash. So do the lab's phones, which close
their peer when they go offline. They keep their folder, with the token, and now their grant too. Before, each return
fetched a new grant, which the variant `phone-new-grant` still measures. We weighed answering such reads from the
window. A span also has the count of posts and the time up to which it is complete, which only the home knows exactly,
and the home's part of a read is about 90 µs.

## One write for the answer

On real hosts in three regions the bridges ran out of packets, and for every 792 welcomes they made 418 more writes that
began with spans, and 314 with pages. The read was not the cause, since it already left with the `Hello`. The bridge let
its answer go too early: at the read's first write, which comes before any page is fetched, at any send, and after
200 ms. A phone with a post got no gathering at all.

The answer now waits for the read's end, for up to 450 ms, or 200 ms in a failover and for a sender. A slice, 16 KiB of
pages or an acknowledgment ends the wait. In a test with four homes 40 ms away, a return's five writes became one. The
price is that a channel's messages can wait for another's page, for that long at most. Heads of newly watched channels
can still miss the write, if the read ends first.

Confirming a stored cursor by its ID, in place of the read, would have saved no packet. A window has no ID for a quiet
channel's head, and a bridge that did not follow a channel lacks what was missed. Each such channel would have needed a
read in a second flight.

A trace of a Go peer on `wss://`, over loopback, showed three writes up: the TLS greeting, its last step with the
upgrade, and the flight. Down there were the TLS answer, the upgrade's answer with the challenge, and the two writes
that are now one. The token already shares the welcome's. With TCP's own there were 7 segments up and 5 down. Both
first writes pass 1,448 bytes because of ML-KEM, so on a real path each is two segments. The standby repeats all that.

## Posts in the first flight

An attempt must echo a time that its link has told, or one from an earlier run could pass a later post. A WebSocket's
challenge now tells it. Over TLS nothing comes before the `Welcome`, so there posts still wait a round trip. So do those
of a stored outbox after a restart, which waits to hear whose user it is.

## Wrong guesses

- **Resumption seemed to gain nothing,** as in the study. The test's certificate had no end date, so the client threw each
  session away. The study's prototype made its certificate in the same way. The benchmark now fails if a session is not
  resumed. Browsers resume by themselves, and a running Go peer on `wss://` now does too. Native links do not.
- The first frame numbered over 255 made every bridge panic for some minutes, since writes were counted in an array of 256.
