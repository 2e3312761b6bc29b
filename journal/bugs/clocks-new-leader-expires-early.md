# A new leader could expire messages early while the clocks were behind

**State:** fixed

A model developer found two ways by reading [the first fix](core-posts-after-sleep-expire-early.md), whose tests have a single seat. Both showed on made-up clocks; neither was tried on real processes.

- A seat that was cut off aged messages at full speed, while its leader slowed down for clocks that were behind. It kept the later of its own age and the log's. Once it led, messages went 15 minutes early, under a retention of an hour.
- A seat that was elected before it had applied its log took that older time for the start of the half speed. The entries in between then counted double: 20 minutes early.

A seat takes all of retention's times from each entry that it applies, until it has dated an entry itself. So a change of leader can make retention late by the time that an entry took to be applied.

Tests: `TestASeatThatWasCutOffExpiresNothingEarlyWhenItLeads`, `TestASeatThatIsElectedBeforeItHasAppliedExpiresNothingEarly`.
