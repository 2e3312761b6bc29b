# One channel's unusable cursor kept its shard's other channels stalled

**State:** fixed

A model-run tester opened a stream while a shard was down. One channel had a cursor of an epoch that the shard had never reached, and another stayed stalled after the shard was back.

**Cause.** One channel, the scout, asks on behalf of all in its home. It asked for its own position, and the failure of that looked like the home's.

**Fix.** A scout that others wait for asks only for its head. When that is answered, all the home's channels ask for themselves until a request ends by itself. Taking turns as the scout would have cost 12 s for each bad cursor.

**Cost.** The scout resumes one round trip later, together with the others.

**Test.** `TestAnUnusableCursorKeepsNoOtherChannelStalled`.
