# Two events at once can delay a delivery past 5 s

**State:** open

The simulator's `mixed` seeds showed it: 12 of 500 at 2 ms round trips (7.7 s), and 108 of 500 at 300 ms (9.1 s). Nothing was lost, repeated or misordered.

The waits add up. Over 300 ms a return takes 2 s, an election 2 s, a read 1.7 s and a lost parent up to 2.5 s. [Two events at once](../two-events.md) has the changes that were tried, and the wrong guesses. Nothing more was tried in this round.

Test, expected to fail: `TestKnownLateness/K29` in `test/sim`.
