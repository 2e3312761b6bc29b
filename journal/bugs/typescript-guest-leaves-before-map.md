# A TypeScript guest hung up before the answer to its map

**State:** fixed

A model-run tester found it by reading. In a test, a client that reached no seat missed facts with six of seven pairs of maps.

**Cause.** A bridge first sends only the facts that are newer than the client's newest. An older one that the client lacks, such as a new address, comes only in answer to the client's own map. The guest closed its link at the `Welcome`, ahead of that answer.

**Fix.** A guest that has sent facts stays until an answer needs no reply, or until the bridge has been silent for 4 s.

**Cost.** After a visit to a bridge that only lacked facts, the next guest is dialled up to 4 s later. Dials of seats do not wait.

**Test.** `sdk/js/test/guest.test.ts`.
