# A Go peer's history was denied 12 s after its grant had ended

**State:** fixed

**Found** by a model-run tester, with a backend that hung. One that fails showed it too, and so did `Heads`. Promise 15 allows 5 s.

**Cause.** Posts, watches and tails were denied once the backend had missed its last call. A read used up its 12 s instead. It also waited for a link without looking at the denial again, and a peer that is locked out gets no link.

**Fix.** `History` and `Heads` follow the same rule as tails, in `denialOfReads`. While they have no link, they look four times a second.
A `Subscribe` that begins after the grant's end still waits its 12 s for a new one, as `TestASubscribeThatOutlastsALapseIsNotDenied` demands. A peer that was away waits for its backend as before.

**Cost.** If the backend lets a grant run out and then takes over 3 s, a read is denied where it used to wait and succeed. Posts already were.

**Test.** `TestAReadIsDeniedWithin5sOfItsGrantsEnd`. Its reads took 12.2 to 13.5 s before the fix.
