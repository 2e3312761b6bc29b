# In an outage, a Go peer with a good grant answered reads with "the grant has expired"

**State:** fixed

**Found** by a model-run tester of the clients.

**Cause.** A read that ran out of patience returned the bridges' last goodbye, without asking whether the backend had replaced that grant. Sends did ask.

**Fix.** Reads ask too, and otherwise end as unavailable.

**Cost.** None.

**Test.** `TestAReadInAnOutageIsNotDeniedForAGrantThatHasBeenReplaced`, which failed first.
