# A backend that reached only gateways could not revoke

**State:** fixed

A model-run tester ran a peer on `wss://` that could reach the gateways, but not the bridges' URLs. It posted and read, but all 8 revocations failed after 12 s.

**Cause.** A gateway stood in only for a bridge that has no URL in the map. A network with older clients keeps those URLs.

**Fix.** It also stands in for a bridge whose dial has failed.

**Cost.** Behind a firewall that drops packets, a revocation first waits 2 s for that failure.

**Test.** `TestABackendRevokesThroughAGatewayIfTheBridgesURLsAreOutOfReach`.
