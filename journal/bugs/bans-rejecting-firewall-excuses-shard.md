# `revoke` succeeded while a running shard behind a rejecting firewall went on serving the user

**State:** fixed

A model-run tester of this round's access fixes found it. The fix of [operator-revoke-skips-running-shard](operator-revoke-skips-running-shard.md) took a refused connection for proof that a bridge was not running, but anything on the path can refuse one.

No shard is excused: the call succeeds only if two bridges of each have saved the revocation.
The cost: while any shard is down, it fails after 12 s and names the shard. The revocation holds everywhere else, and that shard still fetches it before it admits anyone, if most seated bridges have it.

Test: `TestAShardThatWasDownAdmitsNobodyWithoutTheBansThatItMissed`, which expected success and now wants `ErrUnavailable`. It failed first in that form.
