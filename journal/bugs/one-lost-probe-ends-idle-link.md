# One lost probe ended an idle link between peers

**State:** fixed

**Found** by a review of our assumptions against Linux's source. From Linux 6.15 we cap TCP's back-off, and so set `TCP_USER_TIMEOUT` to a minute. The kernel uses that in place of the count of keep-alive probes, and counts it from the last packet. The first probe leaves after two idle minutes, so the time was already over when that probe went unanswered.

**Fix.** The timeout is now the idle time plus a minute, which allows four probes. A link with unacknowledged data is therefore kept by the kernel for three minutes instead of one. The nodes' own limits on silence end it long before.

**Cost.** The kernel keeps a link with unacknowledged data for two minutes longer. Nothing was measured.

**Test.** `TestTCPBacksOffLittleAndGivesUpOnlyLate` reads both options from a socket and compares them. No outage was played after the fix, since that takes over two minutes.
