# A wide stream begins behind the documented nginx recipe, but cannot resume there

**State:** fixed

**Found** by a model-run tester of the readers, on the real programs. With 2,000 channels the id had 10,636 bytes, and nginx answered `400`.

**Cause.** A new stream's id names every channel's place, and the recipe left nginx at its 8 KB for a header or URL. Its 1 MB for a body was too little as well.

**Fix.** The recipe gives nginx the peer's own limits. A level before `ready` would shorten only some ids: a channel that is catching up or stalled still needs its own place, and the URL is as long.

**Cost.** Whoever has copied the recipe must add its two lines.

**Test.** `TestTheWidestStreamResumesBehindNginx`, which failed first. The find holds, and its `GET` of 500 channels now starts.
