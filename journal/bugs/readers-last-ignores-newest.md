# `Last(n).Newest(k)` brought all n if n was at most 1,000

**State:** fixed

A model-run tester of the readers found it.

**Cause.** The pages that come with a subscription's first answer follow the position's own query, and were turned off only for a cursor or an ID.

**Fix.** They are off for every position of which `Newest` may leave something out. That costs such a start one round trip.

**Test.** `TestNewestHoldsForTheLastMessagesToo`.
