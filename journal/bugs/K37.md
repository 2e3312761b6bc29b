# Earlier releases' documented examples, and the suite on two cores, had never been run

**State:** fixed

**Found** by a model-run reviewer, as a check that was missing. Its third part, two releases side by side, had held since.

## The examples

A model-run developer played those of 356f9af, 91b5d49, e647d5e, 73bdb78 and f514bc4 against d734cc2, on real processes. Examples that releases share were played once. All that a user or operator is told to do still works.

| examples | how | result |
| --- | --- | --- |
| Go | The README's lines, both forms of `grant-server`, and `notifier`, built in a module of their own as the Go page says, against `up` | They work. The `Example` functions are the same in every release that has them, and the suite runs them |
| Go's exported names | `go doc -all` of each release against today's | Only `Counters` has changed, as the changelog says |
| TypeScript | Each release's `hello.mjs`, followed by all its page's `ts` blocks, with the packed client | They work, 0.1.0's with its own `ws` too. `AppState` was a stub, and the gap's `history` had no gap |
| HTTP | The `curl` lines, `POST /v1/events`, heads, status, grants, a deletion, the tail, and both nginx recipes | They work. Of the schemas' names only `lazy` is gone, as the changelog says |
| The command line | `send`, `history`, `tail`, `status`, `export`, `grant`, `revoke`, `erase`, limits, retention and a change of issuer | They work, and every documented flag and alert's metric exists |
| Operations | A new network, a restart, a backup, both forms of the restore, a replacement, a force, a move and a rebalance | They work. The restore of 0.1.0 to 0.3.0, which forces while all bridges are down, does too |
| The lab | 0.1.0's trace from its page | Every promise held |

**One break had no upgrade step.** 0.2.0 moved the tools for testing: `./audit`, `./e2e`, `lab/sim`, `lab/baselines`, `lab/narrow-links.sh` and `internal/groupsim` are under `test/`. The changelog now says so.

**Not run:** the steps with `sudo` and systemd, whose commands ran as plain processes on loopback; `wss://`; a browser; the audit, the baselines and the lab on many machines.

## Two cores

`go test ./...` passed there without root, but `test/sim` took 576 s and `test/e2e` 500 s, of the 600 s that Go allows a package.

**Fix.** The simulator's chosen runs are a package of their own, `test/sim/seeds`. It runs two at a time, so that a large machine's timed tests get little more load beside them. The README's command has `-timeout 30m`, as CI has.
`test/e2e` is not split: two such packages would run twice as many clusters at once, and its tests hold real time to limits.

**Cost.** None in the product.

**Test.** The suite runs today's Go examples. The older examples were played once, and no test repeats that.
