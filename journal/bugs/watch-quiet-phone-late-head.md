# Any frame prolonged a quiet phone's wait for a beat

**State:** fixed

**Found** by a model-run tester who read the code, and then ran the client against scripted bridges. The end of a read came 1.5 s after a quiet beat, and then the path broke. The client was still on that link 4.8 s after the beat.

**Cause.** A quiet beat promises the next within 3.8 s, but the client counted those from its last frame of any kind. A watched head waits up to 1.6 s for a beat, so by arithmetic it could be 5.7 s old before the client even doubted its link.

**Fix.** The rest is counted from the beat that announced it. Another frame gives the bridge only as long as it would without quiet beats. The lab's phones do the same.

**Tests.** "a frame that is no beat does not put off the next" in `quiet.test.ts`, which failed first.
