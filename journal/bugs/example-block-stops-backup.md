# With the manual's recipe, any user could stop the following backup by blocking it

**State:** fixed

**Found** by a model-run tester.

**Cause.** The backend signed a revocation for any name, and one in any channel ends the right to tail.

**Fix.** It revokes only people's accounts, and the guide says why.

**Cost.** The example's users can block only people's accounts. The product is unchanged.

**Test.** The tour, in which Eve tries to block the backend's peer.
