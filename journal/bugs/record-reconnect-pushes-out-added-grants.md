# After a reconnection, renewals pushed added grants off the link

**State:** fixed

**Found** by a model-run tester. A peer with 50 added grants could no longer post to the channel of the first.

**Cause.** The uplink had one model of the order in which all links drop grants, but a new link has its Hello's order.

**Fix.** Each link has its own list of the last 64 grants that it was shown. Its bridge keeps at least those, whatever its release.

**Cost.** None.

**Tests.** `TestRenewalsPushNoWantedGrantOffALaterLink`.
