# Marks and cold starts

## The problem

Three hosts that go back to snapshots took that for a power cut, and used the lost messages' numbers again ([K5](bugs/K5.md)). A test on real processes showed it: the shard went on with 3 of 8 saved messages.
The entry called it impossible to mend, since the three seats see the same bytes in both cases. That is true of the seats. But every other bridge already hears every shard once a tick, and forgot what it heard.

## Options

| option | all three seats go back | what it costs | |
| --- | --- | --- | --- |
| Only the seats remember | Loses silently | Nothing | As it was. |
| Two witnesses that vote, and store a mark before each ack | Stalls | Five hosts, a longer ack, and a second consensus protocol. In [a model](model.md) its first form lost a message to one rollback, and it took three repairs. It then stalls when a zone is down and a witness restarts. | Not built. |
| Ask the other bridges at every start | Stalls | Each rolling restart would depend on half of the network. | Not built. One rollback is safe without them. |
| Every bridge stores marks after the ack, and only a cold start asks | Stalls, once the mark has spread | Below | Built. |
| Need all other bridges at a cold start | Stalls | One dead bridge would stop every shard after a power cut. | Not built. Half must answer, and the rest get 2 s. |

## Choices

- **The outsiders are asked first, and the holders again after them.** The model allows any order within the second round. In this one a mark is older than the answers that it is compared with, so a shard that has just begun to run does not look as if it had gone back.
- **A mark stops the seat, and raises no term.** The model raises the floor and the term. Here a seat goes on only if a holder's log reaches every mark, and its floor and term then cover them anyway.
  A false mark with a huge term thus leaves no trace once its bridge is removed.
- **A start that turns warm needs no outsider.** If the other holders get cleared meanwhile, the seat is where a new roll call would be.
- **A force needs no outsider.** It is how an operator goes on after most bridges are gone. While the cleared survivor waits for its first follower, the others need no answer.
  At first they still waited for the poll, and at a round trip of 300 ms a forced shard had no leader for 4.4 s, against a limit of 4. Now a seat that has itself seen the epoch not yet begun does not wait. The model has no forces, so this is only argued.
- **Each inquiry has a link of its own.** Sharing one link between a bridge's seats looked necessary at 192 bridges. It is not: seats per bridge fall as bridges rise, so a bridge dials about three times the number of shards, 384 at most for 128, and only when the whole network starts.
- **The file is overwritten in place.** A rename would cost two syncs. Records of 32 bytes never cross a sector, and each has a checksum.
- **A contradiction is proof.** A mark has its term's first index for the force's sake. It turned out that this also lets a bridge which missed the cold start prove the rollback afterwards, with no subscriber.
- **A jump of the clocks is a restart.** Only a forward one counts, since resumed memory is from the past. A pause of 30 s counts too, for hypervisors that move both clocks.
  The new boot's number mixes in the wall clock, or a snapshot that is resumed twice would draw the same one, and the other seats would not fence it.

## What it costs

| | |
| --- | --- |
| An ack | Nothing. |
| A feed | Three numbers in each `Fresh`, about 10 bytes. |
| Noting and storing the marks of 128 shards, with the sync | 0.34 to 0.40 ms, at most once a tick, in three runs of `go test ./internal/bridge/markbook -bench .` on an AMD EPYC virtual machine. The number of bridges plays no part. |
| An idle network | No write. Under retention an idle shard logs an entry every 30 s or less, which moves its mark. |
| A cold start | Two more round trips and a handshake if all bridges answer, and 2 s if one does not. |
| New stalls | A cold start waits while fewer than half of the other bridges answer. A clock that jumps beside a dead seat that is not yet vacant stalls the shard, as a restart does. |

Nothing was measured on 192 bridges.

## Checks

`test/sim/groupsim/coldstart_test.go` has a script for each weakened rule. Eight weakenings were put into the product one at a time, and each failed its script: a pair that starts cold alone, outsiders that are asked too early,
a mark whose term is ignored, first answers that are forgotten, half rounded down, no wait for the rest, an outsider's newer seat record that is ignored, and a jump that is ignored.
