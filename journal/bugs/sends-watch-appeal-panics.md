# A Go peer panicked when it asked again for several denied channels of a watch

**State:** fixed

**Found** when the client tests died with a nil pointer in `watching.List.ask`.

**Cause.** `ask` takes each channel out of the list of appeals, and was given that list's own slice to go through.

**Fix.** It gets a copy, which costs one allocation for each round of appeals.

**Test.** `TestChannelsThatAreDeniedTogetherAreAllAskedForAgain`.
