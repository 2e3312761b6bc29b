# A huge `--channel-byte-rate` refused every post, also after the default was put back

**State:** fixed

A model-run tester of access found it. The user's rate is twice the channel's, which overflowed to a negative number and put a vast debt in the user's bucket. The check of capacity overflowed too.

A map's limits are bounded where it is signed and parsed: one over 2^40 counts as that. Refusing such a value would have kept a stored map from opening. For the same reason capacity is checked only when a map is signed.

Test: `TestNoLimitIsSoLargeThatItOverflows`, which failed first.
