# A signed fact can be passed off as a map of an earlier format

**State:** fixed

**Found** by a model-run tester, by reading, and then reproduced in a test. No release had it.

**Cause.** A fact is signed with a context in front, and a map of format 1 or 2 without one. Nothing checked the header of such a map. So a fact with its context written out in front passed for one, and the text between its first two dots was read as the map.

**Harm.** Somebody who got the operator to sign several hundred chosen characters, for example in a bridge's URL, could then add an issuer or a bridge on every node. A channel's name is too short for that.

**Fix.** In Go and in TypeScript, a line with a space is never a map of an earlier format. The context of every fact has one.

**Tests.** `TestAFactCannotBePassedOffAsAMapOfAnEarlierFormat`, and its like in `sdk/js/test/netmap.test.ts`.
