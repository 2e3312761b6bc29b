# One command for stranded posts

## The problem

After a force, a bridge may have acknowledged posts that the new epoch lacks. Releases 0.8.2 to 0.8.4 saved those again by themselves: the force named the bridges that it had not heard, each handed its posts in when it returned, and senders repeated their own.
About a dozen entries in `bugs/` came from that. The force had to guess whether the operator meant to go back, and each wrong guess either lost posts or undid a deliberate restore. The guesses had grown to a span of epochs, a floor for each bridge, a last restore and a rule for damaged folders.
Nothing showed the state either. A model-run tester had 1,699 posts wait on a low disk while `network check` passed.

## The design

Bridges only keep what a shard lacks. The operator's `network recover` brings it back, and each recovered post keeps its first ID.

| step | who | why there |
| --- | --- | --- |
| Wait for sifting | The command polls every mapped bridge. | A silent bridge may have the only deletion of a post, so it takes `--without`. |
| Prepare | Each bridge merges its deletions with the leader, and asks the holders again. | A deleted post must never be served, not even until the next merge. A change of leader repeats this step. |
| List | Each bridge sends pages. | The command sorts all lists by first ID, so posts from several bridges and epochs return in one order. |
| Judge | The leader | The preview is then the leader's own verdict, and names taken keys and revoked users before anything is changed. |
| Save | The leader, one post at a time | The fair queue would reorder the posts of different users. |

No step stores anything about the recovery. Send keys and tombstones make each safe to repeat. The link needs a mandate, which is the network key's signature on the link's own key, so a backend that can issue an operator's grant cannot post in users' names.

## Options that lost

These were reasoned about, and none was built.

- **Bridges send straight to the leader, on the operator's order.** No text would pass through the operator's machine. But the leader would have to merge several ordered streams, and keep state across an election. The price of the chosen way is that the command holds all stranded posts of a shard in memory.
- **`--give-up --yes` saves first, and gives up the rest.** An operator who has set a shard back on purpose then has no way to decline. So `--give-up` saves nothing, and cannot be combined with `--also`.
- **Stranded posts as an ordinary fault of `network check`.** The check would then never record in the map that the new epoch has begun, for as long as a decision is put off, and that record protects against empty disks. So the check makes the record first, and fails afterwards.
- **`network remove` refuses a silent bridge after a force.** That is the usual case, a dead host, and it would teach operators to pass a flag every time. Retiring a key destroys nothing, since a bridge with a new key can be started on the folder. The command says so.
- **`network remove` waits until the bridge has deleted its copy.** It is also the way to retire a stolen key at once, so it only warns.

## The audit

`force-alive` now runs the command twice for each forced shard, once the lost bridges have woken. The checker lost its excuse for a post that returned behind another device's, and holds unmarked posts to the promises by `seq` as before.
A marked post may follow later ones only if it was saved during the command, and must still sort before them by first ID. The checker also fails one first ID twice, and a mark that no force explains.

## What was measured

Each of these is one run on four cores of a busy machine.

| build | scenario and seed | result |
| --- | --- | --- |
| 0.8.4 | `force-alive`, 9401 | One sender's order was broken. |
| With the command | `force-alive`, 9401 and 66 | Every promise held, with 326 and 312 posts recovered. |
| With the command | `force`, `strays`, `procedures`, `rival-keys`, `interrupted`, `tails-forced`, `restore` and `all-emptied`, 9401 | Every promise held. |
| Both | `rollbacks-fed`, 9401 | Deliveries were late, 6,803 times on 0.8.4 and 4,062 times with the command, and nothing else broke. The scenario asks for six cores. |

## What surprised us

- A test that had always passed was losing a post. A following backup had kept a history from before a rollback, and a restore from it dropped the one post from after. The new `network check` found that post, and the test now recovers it.
- The first version said "saved 297" of 300 when its leader was killed, since the next leader found three posts already there. The leader now counts a post that it has under the same first ID.
- Whether a survivor lacks the last post is often a matter of timing. So after a force, the tests' `AwaitHealthy` accepts a check that fails only for stranded posts, and the tests of recovery use a strict wait of their own.
- A force now waits up to 5 s for the bridges' counts. In the audit that time lies inside the force's stall, which excuses waits.
