# A Go peer's lone picture on a slow uplink was sent up to six times, and `shardline send` failed

**State:** fixed

**Found** by a model-run tester of the clients: 128 KB at 128 kbit/s failed after 30 s, where plain TCP needs 8.3 s.

**Cause.** An attempt lived 3 s unless an upload had lately been slow. So the first copy had always expired when it arrived, and the next missed the send's 12 s.

**Fix.** A large attempt lives as long as it would need at 48 kbit/s, but no longer than its send has left. So the sends behind it wait no longer than before.

**Cost.** A lost attempt of over 18 KB stays in doubt longer, and its send cannot be refused meanwhile. What needs over 12 s of the link still ends unknown.

**Test.** `TestALonePictureCrossesASlowUplinkOnce`, which failed first. The find now takes 8.5 s, and 1.1 copies.
