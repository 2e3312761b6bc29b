# `network add` dropped a known bridge's URL and zone

**State:** fixed

**Found** by a model-run tester, by reading, and reproduced with an older list of hosts.

**Cause.** A line replaced the bridge's whole listing.

**Fix.** A known bridge keeps each option that its line leaves out. `web=` or `zone=` clears one.

**Test.** `TestAListOfHostsKeepsTheOptionsThatItLeavesOut`, seen failing.

**Cost.** Leaving an option out no longer clears it.
