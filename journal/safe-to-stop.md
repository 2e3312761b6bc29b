# Knowing when a bridge can stop

**The problem.** In a model-run test of twelve bridges with one zone dead, each bridge of a second zone answered `/readyz` with 200, drained without a warning and exited. All eight shards stalled.
Readiness speaks only of the bridge itself, and `network check` fails throughout any outage, so nothing said which bridge could be spared.

## Where the answer comes from

| option | verdict |
| --- | --- |
| What each seat has last heard | Followers do not hear each other, and a seat counts as in touch for 3 s after its last proof. Two bridges that are stopped together would both pass. Not built. |
| A permit from each shard's leader, through its log | Exact, but a bridge needs the permits of all its shards, so two bridges can each hold half. It also needs an expiry, and a change of the model. Not built. |
| Ask the other holders at that moment | Chosen. It costs one connection to each, and 2 s if one is silent. |

A drain shows its claim before it asks, so of two that ask at once, at least one sees the other. It then withdraws the claim and tries again after a random pause. A bridge that dies just after it has answered is a fault like any other.

## What a drain does with it

It could refuse to stop, but systemd and Kubernetes would then kill it with its peers still on it. So it waits within `--drain-time`, and keeps the last 5 s for moving them.

The first design waited whenever the probe said no. An existing test, which stops all bridges together as an upgrade does, showed on reading that two of three would wait 25 s for nothing.
A drain now waits only for a shard that runs, and that has a sound holder which has not been told to stop.
That test still took 36 s, and once failed: with one bridge gone first, a leader waited for an heir that could not come. The hand-over now skips the shards that will stall, and gives up on one that has lost its quorum.

A model-run tester then froze the staying bridge for 3 s while a drain waited. The drain took the shard for stalled already and stopped, without its error, so a short stall became a lasting one.
It now remembers with whom each shard last ran, and waits on while one of those is silent, or answers and is not stopping. One whose host refuses the link has exited, as when the whole network is stopped.

With nine bridges and three shards under light load on one machine, each third of the bridges was restarted at once, in turn. No send was refused, and the slowest delivery took 84 ms in that one run.

## Readiness

A bridge with a stalled shard already served its others, also after a restart. Only a load balancer that went by `/readyz` would have cut it off. The meaning of `/readyz` is documented, and a rolling restart needs it, so the narrower questions got a parameter.

## The rules of the answer, and of a stop

- To answer `/safe-to-stop`, a bridge asks the other bridges of its shards, and gives them 2 s. In each shard, two of
  them must keep up, admit peers, have room on their disks, reach each other and not be stopping. Each first syncs its
  store, so a hung disk shows even in a quiet shard.
- A stop fails any backup that is running. The bridge waits at most 3 s for its disks, and exits within half a second of
  `--drain-time`.
