# A stranger's malformed fact took a bridge far past its memory

**State:** fixed

A model-run tester had 32 guests each send an unsigned fact whose guard was two million commas. A bridge with `--memory 256MiB` reached about 1,200 MiB.

**Cause.** A merge split the guard into a list, twice, before it checked any signature.

**Fix.** The comparison walks the guard, and allocates nothing. It has no cost.

**Test.** `TestAnUnsignedGuardCostsLittleMemory`.

**What failed.** `TestAnUnsignedGuardCostsLittleMemory` failed under the race detector, which allocates twice to grow a slice. Its bound stayed, and checking a signature now copies the text once, not twice.
