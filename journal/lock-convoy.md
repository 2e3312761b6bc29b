# A crowd's jobs share their turns at the lock

**Problem.** In a real run of `commonhall`, a frozen zone cost 67 s. One bridge, on the weakest host, took over 2,300 peers. It then completed 65 handshakes a second but welcomed 3 peers, and answered almost no read.
Its profile showed little time under the bridge's lock, and its host had processor time to spare.

**Cause.** A return or a failover took about a dozen turns at that lock, and the crowd's callers lined up for them one at a time. Each turn is short, but the next caller must first get a processor.
On a full machine that takes about a millisecond, whatever the job. Reads then waited until their homes' word had lapsed, failed, and were asked again.
The scheduler times that same line as its delay for a processor, so it also held the door nearly shut.

## Options

`BenchmarkTurnsOfACrowd` has 1,000 callers take turns on three cores that other goroutines fill. These are the microseconds a turn in four runs. A convoy forms in only some runs, and then lasts.

| design | µs a turn |
| --- | --- |
| A mutex lines the callers up, as before | 1,220; 1,283; 83; 34 |
| A channel lines them up | 2,896; 114; 2,998; 10 |
| One goroutine does the jobs of all who wait, for 1 ms at a time | 48; 23; 82; 72 |

The last was built, as `DoBehind`, which is now a rank of [one queue](ranked-lock.md). A caller with nobody ahead does its own job, so calm pays for no other goroutine. A turn lasts up to 5 ms, which is what it can add to a round or an ack.
Rare jobs still line up one at a time.

On the same real hosts, a first form of this with turns of 5 ms took the frozen zone from 67 s to 7.4, and the late deliveries from 199,000 to 64,000.
The rig showed no gain. Its bridges have one thread, so probably no line forms there.

## Wrong guesses

- **The door was too slow,** because a round's burst of writes tripped the scheduler's gauge. The gauge was high, but it was timing the convoy.
- **The mutex's hand-over was the cause.** With a long line, Go's `Unlock` yields the processor, and here it did so with the bridge's lock held. A channel does not yield, and was worse.

## A failover's line

**Problem.** Later real runs of `commonhall` took 3.6, 4.6, 6.2 and 10.1 s for the frozen zone, and one of `million` took 5.06 s for its freeze.
In the slow runs a survivor had promoted its 3,000 new members about 2 s after the freeze. For the next 3 to 5 s it wrote almost no span or page, and for most of that time it welcomed nobody, while acks, pushes and feeds went on.
What had stopped was just what goes through `DoBehind`, whose line then holds each new member's Join and Watch. A read passes through that line at least three times, and a phone with no standby twice more.
The scheduler times the same line, so it slowed the writes too: their delay reached 3.7 s.

**Cause.** The line's one goroutine had 5 ms a turn. It then made the turn's writes before it woke the callers or took another turn. On a full host each write also runs the other writes that are due, so the goroutine was mostly writing, or waiting for a processor.
This is inferred from the counters and the code. `shardline_request_delay_seconds` now shows the line's wait itself.

**Changes.**

- Another goroutine makes a turn's writes, after it has woken the callers.
- A turn may last a quarter of what its jobs have waited, up to 40 ms. So an ack can wait that long for each turn, but only while the line is 160 ms behind.

In virtual time, with 50 ms between turns, 6,000 jobs of 50 µs took 3.3 s before the second change, and take under 1 s with it. The first has a test, but no figure of its own.

**One machine did not reproduce the stall.** With 14,000 peers, two cores a bridge, and 40 or 130 µs added to each write, no job waited over 0.5 s. The freeze took 5.3 s without the changes and 6.6 with a first form of them, in one run each, the second beside a build. That shows no gain.
With 220 µs added only during the failover, it took 11.6 s without them and 16.4 with them, and with 150 µs 17.9 with them, where the control never joined. Other work filled the machine to a different degree in each run, so these decide nothing, but none favours the changes.

**On real machines** the frozen zone then took 6.05 s on the trace that had taken 10.1, and 5.6 s on a new one. Those who stayed took 3.6 to 3.9 s, where they had taken 6.0. The line's wait, read once a second, peaked at 1.0 s. `million` on two-core bridges still took 10 s.

**Wrong guesses.** It looked like a regression, since an earlier build had taken 4.6 s on other hosts. On the same hosts and trace that build had the same stall for 3 s, and took 6.2 s. Whether watched heads that no longer wait to merge lengthen the stall was not measured.

## Phones with no standby

The phones that were still late had just reconnected, and had no standby yet. Each needs a handshake and then a page. The weakest bridge let in 30 to 50 callers a second while its line was long, and wrote almost no page until 5 s after the freeze, since a page ranked behind all the pushes that were due.

For 10 s after a seat is lost, a page that live messages wait for got the head start of an echo. For 3 s, a swamped door charged a web caller a quarter of its cost.
Both were kept to that time because a crowd that returns must not pass the pushes of those who stayed. Each has a test in the scheduler's model, and neither was timed by itself.

## What the lab called lost

Four overloaded runs on one machine reported losses. In one, most peers never joined, and 4,800 left no record.
The other three played a trace that had been cut at 15 s. All 15 phones that their reports name went offline in its last 1.5 s, and the cut had removed their return.
The lab counts a message as lost if its 5 s have run out when the peer leaves for good. So those messages were late, and none of those tapes had a hole.

A report names only eight cases. So the cut trace was played again with every case listed, 2,500 peers on three cores, and 60 busy loops beside them for 15 s.
It had 194 losses in 30 subscriptions, each at the end of the tape of a peer that had left. With a return added for the 31 absent peers, two runs lost nothing, though deliveries took up to 37 s.

**That gained nothing on real machines.** The frozen zone took 6.2, 6.3 and 6.1 s with it, counting watched heads, against 6.5 and 6.1 s without. So it was removed, and is [a patch](lock-convoy-hurried-phones.patch).
