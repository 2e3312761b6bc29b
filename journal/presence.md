# Presence by name

**The problem.** A backend could not ask who needs a push. Watching users' inboxes for online counts served for 2,000
users a client, and a phone that had vanished counted for 34 s.

## Who knows

| option | why, or why not |
| --- | --- |
| Servers report each arrival and departure to the user's home | One lookup for a question. But every return would cost frames to three seats, just when a crowd returns. A home would also have to know which servers it has not heard from. |
| **Ask every server** | Chosen. It costs a connection one entry in a map, and nothing on the wire. A server that does not answer is plain to see. A call costs a frame to each server, so calls are dear in the user's budget, and take 1,000 names. |

The price is that one dead bridge makes every absent user unknown, until it is back or healed. Gateways are in no map, so
the bridges that keep their cards ask them, over the gateways' own links.

## Noticing a phone that has vanished

An idle phone hears a beat every 3.8 s, which is 947 bursts an hour of its 1,000, and speaks with every third.

| option | bursts an hour | why, or why not |
| --- | --- | --- |
| Every phone answers every beat | 947, by arithmetic | It triples the frames that servers read from idle phones, for all users, asked about or not. |
| Hail a link that has been silent for 6 s, at each question | Up to 1,550, by arithmetic | A backend that polls would break the budget. |
| **The same, and the phone then answers beats for two minutes** | 975 to 990, measured over 4 minutes of virtual time with a question each second | Chosen. The server's path for beats is untouched. |
| The kernel's acknowledgments | 947 | A proxy sends its own, and so does the kernel of a suspended app. |

**A wrong guess.** At first a device was hailed after 6 s of silence, and had 3 s to answer, which makes 9 s. A test with
two vanished devices took 10.4 s: the call that waited for the first had found the second still fresh, and only the next
call hailed it. Now a device is hailed after 4.25 s, though it counts as online until 6 s, and has 2.5 s. The worst case
is 4.25 s and two waits, or 9.25 s.

## Times

`BenchmarkBackend` in `test/e2e`, run once, with four bridges and 500 peers on the same three cores. The medians for one
user and for 1,000 are 0.4 and 1.7 ms in Go, and 0.6 and 4.0 ms over HTTP. TypeScript took 1.2 and 4.8 ms with two peers.
Nothing has been measured with many servers.

## The design in short, as of 0.11.2

Nothing is stored, so presence costs nothing until somebody asks. Each server then looks through its own connections. If a
device has been silent for over 4 s, its server asks it to answer. However often you ask, an idle phone wakes its radio
under 1,000 times an hour.

A client from before 0.11.0 counts as online for 12 s after it vanishes.
