# Splitting the roster

`Roster` had 104 methods on one set of fields, so nothing showed which state a round, a beat or an admission touches. One scheduler for writes, and members divided among workers, both need to know that.

| option | verdict |
| --- | --- |
| A package for each job | Members, topics and memberships point to each other, so nearly all their fields would have been exported. Not built. |
| Parts that each point back to the roster | Every part could still reach everything. Not built. |
| **Thirteen parts in one package, each holding only the earlier parts that it uses** | Built. The largest has 13 methods, and `Roster` keeps 34, mostly one line each. |

The one cycle was that a beat rides on a round's write, while a beat can start a round. It is now a callback. All writes still leave through the one `Effects` that the parts share.

To check that nothing changed, I hashed every frame, goodbye and call back of each roster, in order, through all the simulator's scenarios at two round trips. The hashes before and after were the same.
