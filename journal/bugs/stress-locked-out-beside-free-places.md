# Peers that named their channel were locked out for good while its home had free places

**State:** fixed

**Found** by a model-run tester of load: 150 of 1,550 peers, with 200 places free.

**Cause.** A home turns away those whom one channel draws past its share, so that they fill other shards first. Peers named the channel again on every pass.

**Fix.** After one pass with no place, a Go peer or TypeScript client stops naming it.

**Cost.** Such a peer waits one more pause of 5 s for its place.

**Test.** `TestAPeerThatFindsNoPlaceStopsNamingItsChannel`, and `dialler.test.ts`, "a client that finds no place stops naming its channel".
