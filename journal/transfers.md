# Transfers have IDs

## The problem

A model-run reviewer found two faults in how a leader sends snapshots.

- A leader noted only that some transfer to a seat was running. When a silent holder was replaced in mid-refill, the end of the old transfer was taken for the end of the new one. The leader began another, whose arrival closed the one before, and so on:
  1,052 transfers and no end after 120 s, with 2,500 channels at 16 Mbit/s. Without the silence it took one transfer and 27 s.
- The sender reads its state at the transfer's end, and went on after it was deposed. Its receiver could then have a log of term 3 while it was in term 2.

The simulator missed both, since it read the state at the start.

## Options

| option | |
| --- | --- |
| Keep the flag across a change of holder | Ends the livelock in two lines. But the newcomer waits until the transfer to the silent bridge times out, and the second fault stays. |
| Read the state at the start | Holds the store's files still for the whole transfer, and leaves the receiver as far behind as the transfer was long. |
| Give each transfer an ID, and cancel it when it is stale | Built. |

One test says whether a transfer is stale: the term, the seats or the receiving process has changed. The core applies it after every event, so no path that changes one of those can forget to cancel.
A cancellation can reach the driver too late, so the driver asks once more after it has read the state. The receiver also refuses a snapshot of a later term than its offer.
Records that a cancelled transfer has staged stay, so the next one goes on from them.

The simulator now reads the state at the end, and checks after every snapshot that no log is of a later term than its seat. The tests are in `test/sim/groupsim/transfers_test.go`, and `TestALeaderThatHandsOverEndsItsTransfer` uses real links.
