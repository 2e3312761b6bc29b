# Plain GETs at the web port shut out browsers with large cookies

**State:** fixed

**Found** by a model-run tester that was trying to break the fix of [strangers-burst-memory](strangers-burst-memory.md). With 400 small GETs a second beside them, none of 20 peers with 8 KB of cookies connected in 20 s. No release has had this.

**Cause.** The lobby charged each idle connection 128 KiB and closed the oldest holder, so 64 answered requests pushed out any request that was under way. A WebSocket stayed charged for its cookies until its Hello.

**Fix.** Idle connections are closed first. An upgrade drops its headers, and is then charged only for its emptied map. All 20 connect in 2 s.

**Cost.** In a full lobby, an idle connection is closed first, so its client must connect again. That was not measured.

**Test.** `TestAnsweredRequestsOnIdleConnectionsDoNotCloseOneThatIsUnderWay` and `TestCookiesThatTheHandlerHasDroppedCountNoMoreButLinesDo`.
