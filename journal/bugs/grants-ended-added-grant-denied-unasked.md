# A Go or HTTP peer denied the channel of an expired added grant without asking its backend

**State:** fixed

**Found** by a model-run tester. The backend would have named the channel in its next grant, but the added one ended before that renewal.

**Cause.** The peer forgot an added grant at its end, and took the older grant of its callback for the backend's no.

**Fix.** It remembers as many ended grants as it can hold added ones, and asks the backend before it denies one of their channels. A channel that no added grant has named is still denied at once.

**Cost.** Such a denial takes up to 1 s more and one retry, or 3 s more if the backend hangs.

**Test.** `TestAPeerAsksItsBackendForTheChannelOfAnAddedGrantThatHasEnded`.
