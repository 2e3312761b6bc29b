# On a slow link a catch-up makes other channels' live messages 12 s late

**State:** partly fixed

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** The bridge paced pages by the kernel taking them, and the kernel took hundreds of kilobytes.

**Fix.** While a link has a read, its kernel takes only 32 KiB beyond what it can send (`TCP_NOTSENT_LOWAT`). At first I left that on for good, which would have moved every burst of pictures into the bridge's own memory.

**Second fix.** A live message still waited for a whole page, of up to 256 KiB, and for all that a proxy had buffered. So pages now go [in slices](../sliced-pages.md), which the peer acknowledges.

**Test.** `TestALinkWithAShortQueueHasNotDrainedWhileItsKernelHoldsMuch`. The find's slowest live message takes 2.8 s, where it took 11.7.
In `TestACatchUpOnAVerySlowLinkMakesNoLiveMessageLate`, at 128 kbit/s, a live message takes 3.2 s, where it took 18.

**What is left.** The first two slices have 32 KiB each, since the link's rate is not yet known. Under about 110 kbit/s they take over 5 s. Smaller ones would cost every fast reader round trips, and were not tried.
`TestACatchUpAt64KbitMakesNoLiveMessageLate` is expected to fail, mostly with 7.4 s. In 2 of 20 runs a message took 11.5 s, and in another a catch-up that needs 25 s had not ended in a minute. Those were not traced.
