# `network check` passed with an added bridge's disk full, and `replace` retired a sound bridge for it

**State:** fixed

A model-run tester of the operator's tools found it. Disk was reported only for each seat, and the newcomer had none.

A bridge now reports its own disk. The check fails on it, and no seat moves there. A move that gets nowhere ends with an error after a minute, where it waited for ever.

Tests: `TestABridgeWithoutSeatsIsCheckedLikeAnyOther` and `TestASeatMovesOnlyWhileTheOtherTwoAreCleared`.
