# A WebSocket upgrade with two `Connection` lines got 400

**State:** fixed

**Found** by a model-run tester, as a lead.

**Cause.** The library reads only the first line of a header, and a proxy may put its own first.

**Fix.** The bridge joins the lines, which costs nothing.

**Test.** `TestAProxyMayAddAConnectionLineOfItsOwn`.
