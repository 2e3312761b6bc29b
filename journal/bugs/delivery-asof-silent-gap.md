# `Now().AsOf(t)` passed over expired messages with no event

**State:** fixed

A model-run tester of delivery found it. Retention had removed messages from after `t`, and the subscription went straight to the first that was kept.

**Cause.** The home cleared `expired_through` for every limit of 0. That is right only if the removed messages lie before the position.

**Fix.** It stays whenever the bound lies among removed messages. Stalled channels start this way, and so are mended too. It costs nothing.

**Tests.** `TestAStartAsOfATimeIsToldOfWhatHasExpiredSince`, `TestAReaderHoldsAllOfHistoryButTheGapsThatItWasToldOf`.
