# `status` did not name a second process with a bridge's key

**State:** fixed

**Found** by a model-run tester, who started a twin of the leader. Posts fell from 57 to under 20 a second, and `network check` failed only later, for another reason.

**Cause.** A command reaches only the process at the map's address, and the other bridges told their callers apart only by key.

**Fix.** A bridge's `Hello` to another names its process. A bridge that hears two processes under one key, each over 2 s after the other's link opened, lists their hosts under `twins` in its status. `status` and `network check` then name the bridge and those hosts.
The 2 s keep a restart from passing for a twin, since the dead process's last frames can come late.

**Not changed.** The twin still slows its shards until it is stopped. A virtual machine that is cloned with its memory has the same process ID, and is not noticed until one of the two restarts.

**Test.** `TestStatusAndTheCheckNameABridgeThatHasATwin`, which failed first.
