# A client whose gateways had all gone tried its balancer too seldom

**State:** fixed

**Found** by a model-run second reader, in the dials of Chromium behind nginx. If the balancer led a client to a frozen gateway, Go did not dial it again for 15 s, and TypeScript only after about 4 s.

**Cause.** Go counted the balancer's URL as taken while its first dial waited there. Both counted a wait there as a failure of the moment at which it ended, so the dead gateways got their turns first.

**Fix.** An unanswered dial of an entrance counts from its start, and Go dials the entrance again beside one that has waited for 2 s. [The figures](../clients-through-gateways.md#a-whole-group-gone-behind-a-blind-balancer) are with the design.

**Cost.** TypeScript also uses up its three tries sooner, and then falls back on the bridges.

**Test.** The transcript `gateways-group-gone.txt`.
