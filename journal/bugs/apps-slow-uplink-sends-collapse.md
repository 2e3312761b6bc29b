# On a slow uplink, pictures to many shards jam a Go peer's sends for as long as it repeats them

**State:** fixed

**Found** by a model-run tester of applications, on the real programs, just after [the homes began to take turns](delivery-wide-send-kills-own-link.md). At 1 Mbit/s, 2 of 32 pictures had an ack after 145 s, and texts failed too.

**Cause.** The room that homes share was a fixed 4 MiB, which is 33 s of that link, while a send has 12 s. Repeats kept it full, so every attempt arrived after its send had ended.

**Fix.** The room starts at 160 KiB whenever the outbox has been empty, and follows what the first words say that the link carries in a second. While a bridge tells of a slow upload, it is a second at that rate. A send that could no longer cross in time is refused before its first attempt, and an attempt's life counts the link's backlog. A home that falls silent on a link that is not slow widens the room, so that stalled shards hold up no others. The 160 KiB alone left sends unknown at 256 kbit/s, in a model that also hid the bridge's word of the rate.

**Cost.** On a fast link, the first large posts to several shards take a few more round trips while the room grows. What a link cannot carry in 10 s is refused, for the caller to repeat.

**Test.** `TestWhatASlowUplinkCannotCarryInTimeIsRefusedAndThenSaved`, whose four cases all failed first. In the find all 32 are saved in 35 s, which is the link's own time, after 40 refusals and with none unknown.
