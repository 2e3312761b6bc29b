# A change of host silently ended working followers, when tabs had asked for over 200

**State:** fixed

**Found** by a model-run tester, in Chromium. They went on showing an old topic.

**Cause.** A refused stream was put to the next host again, and a second refusal went only to `ready`.

**Fix.** A refused stream is dropped. One that a new host refuses gets `ended`, watches and listeners too.

**Cost.** An app can get `ended` for a stream after a change of host. Nothing was measured.

**Test.** "a follower that was refused takes no working one's place, and one that a new host refuses is told", in `tab-turns.test.ts`.
