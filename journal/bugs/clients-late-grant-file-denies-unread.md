# A peer whose grant file was replaced late denied requests without reading it

**State:** fixed

**Found** by a model-run tester. Posts and reads got 403 for up to 16 s after the file was good.

**Cause.** A locked-out peer gave each new request its last refusal, and asked the backend only every 30 s.

**Fix.** A request is denied only after a call of the backend that began after it, or after 3 s. Sends and watches that come while one is waiting share its call.

**Cost.** A locked-out peer's denial takes up to 3 s, and its requests cause up to one call a second.

**A test was wrong.** `TestASendOfAPeerThatIsLockedOutIsDenied` allowed 20 calls in all beside 20 sends, so it required denials for which the backend was not asked. It now requires exactly one call for each, and at most 13 others.

**Test.** `TestALockedOutPeerAsksItsBackendBeforeItDeniesARequest`, which failed first.
