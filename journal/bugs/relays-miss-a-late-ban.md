# Relays were not told of a late ban, or forgot a ban before its user's tickets ended

**State:** fixed

**Found** by reading: the first case by a model-run tester, and the second while the first was mended.

**Cause.** A ban mattered to relays for 12 minutes after the first bridge had taken it. But a bridge that heard of it later had issued tickets until then. And a ticket from a time when the clocks were ahead lasts that much longer.

**Fix.** The 12 minutes begin when a running bridge hears of the ban, and count from the latest that the network's time has been. Once that time has gone back, the bridge reminds its relays every 10 minutes.

**Cost.** A user who is granted again is fed by its bridge, and not by relays, for that much longer.

**What is left.** A bridge that restarts goes by when the bans were taken, and does not know that the clocks have been ahead.

**Test.** `TestRelaysHearOfABanThatSpreadsLongAfterItWasTaken` and `TestRelaysAreRemindedOfABanWhileTicketsFromFastClocksLast`, which both failed first.
