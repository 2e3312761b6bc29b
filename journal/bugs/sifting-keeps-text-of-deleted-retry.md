# After one leader's death, a deleted post's text stayed among the stranded ones

**State:** a limit

**Found** by a model-run tester, before the release. The leader had logged a post that reached nobody. Its user retried from another device, and deleted the message before the leader returned.

**Cause.** An erased record proves only a text with the same salt, and each device has its own salts.

**Fix.** A doubtful post is settled once its send key names a deleted message, since no recovery could save it. A due one stays, as it may be another text that was acknowledged. It fails `network check` until the operator gives it up.

**The limit.** The text of a due post stays on disk beyond the 5 minutes, until the operator gives it up. No bridge can tell it from another acknowledged text under that key, since the deleted one has gone.

**Cost.** None is known, and nothing was measured.

**Test.** `TestADeletedRetryFromAnotherDeviceSettlesOnlyADoubtfulPost`, seen failing first.
