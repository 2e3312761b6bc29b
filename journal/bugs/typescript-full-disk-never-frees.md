# A `FileStorage` that had filled its own disk never recovered

**State:** fixed

A model-run tester of the TypeScript client found it with an outbox that grew offline on a volume of 40 MB.

**Cause.** A removal is an append, and freeing a log needs room to move what is current in it. Nothing held any room back.

**Fix.** Puts are refused with `ENOSPC` while the disk has less free than the storage holds, up to 24 MiB, and 2 MiB more. Removals may use that reserve.
Before it refuses, the storage frees its oldest logs, but only one that it has the room to empty.

**What failed.** A reserve of one log, spent on whatever moves fitted: small values move along with their neighbours, so the reserve went and no log was freed. A ballast file would have taken the room even on a disk with plenty.

**Cost and limits.** A tight volume holds less. The reserve is only left free, so another program can take it, and a quota that `statfs` does not show has none.
A disk that an earlier release has filled needs a little room once.

**Test.** "a storage that has filled its disk gets room back by removals" in `room-on-disk.test.ts`.
The tester's script once passed without the fix, since 48 KiB happened to be left. The test failed at each of its sizes.
