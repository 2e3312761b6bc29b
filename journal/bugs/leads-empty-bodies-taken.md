# `/v1/heads` took `{}` and `null`, and `/v1/events` took an empty cursor for the channel's start

**State:** fixed

A model-run tester saw both, and left them as a lead. A program that had lost its list got no heads and a `200`. One that had lost its cursor's fields got the whole channel again.

**Cause.** The decoder leaves an absent field at zero, though the schemas require both.

**Fix.** Both are a `400` that names the field. It costs nothing.

**Tests.** `TestHeadsNeedsItsList`, `TestABodyIsNeverTakenToMeanSomethingElse`.
