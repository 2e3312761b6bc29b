# Several tests had been loosened, or could not fail for what they name

**State:** partly fixed

**Found** by a model-run reviewer of the tests' history.

| test | state |
| --- | --- |
| The far force; `crowded-door` at 160 peers | The strict forms run, and are expected to fail: [K32](K32.md), [K27](K27.md) |
| Refused or unknown sends in the simulator | They fail every scenario but those that overload it, `chaos` and `crowded-door`. `overload-stutter` has the limit of 5 s |
| `TestABusySenderLeavesADeafBridgeInTime` | It drives the uplink's core, and no longer rests on old seeds |
| The next leader's budget; a stuttering follower | The budget must be the same, after 200 ms. The follower has a test again |
| The padded query; a ban that a bridge has missed; a denial's 5 s; a tail beside a shard that is down | Strict again |
| The audit's revocations | In every kind of cut again. That scenario has not been played since |
| The feeds' 5,000 peers; the audit's `surges` and its byte limit; one user for a crowd's devices; in TypeScript, damage that is reported at a read, each link's 2 s, and the page's stopped clock | Still loose |
| The audit's earliest start for a stalled channel | Loosened with [K3](K3.md). Two second readers found that it also counts a peer's absences as stalls |

No second reader has checked the restored forms.
