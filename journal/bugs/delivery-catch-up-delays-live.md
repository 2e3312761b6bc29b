# On a slow link a catch-up makes other channels' live messages 12 s late

**State:** partly fixed

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** The bridge paced pages by the kernel taking them, and the kernel took hundreds of kilobytes.

**Fix.** While a link has a read, its kernel takes only 32 KiB beyond what it can send (`TCP_NOTSENT_LOWAT`). At first I left that on for good, which would have moved every burst of pictures into the bridge's own memory.

**Cost.** A live message still waits for a page of each priority that is under way, which is up to 256 KiB. So a link of under about 512 kbit/s is still late during a catch-up, as is one behind a proxy that buffers. Smaller pages would need a seal each, and were not built.

**Test.** `TestALinkWithAShortQueueHasNotDrainedWhileItsKernelHoldsMuch`. The find's slowest live message takes 2.8 s, where it took 11.7.
`TestACatchUpOnAVerySlowLinkMakesNoLiveMessageLate` shows the rest, and is expected to fail: at 128 kbit/s, behind messages of 100 KB, a live one takes 18 s.
