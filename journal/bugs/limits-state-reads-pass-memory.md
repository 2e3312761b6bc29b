# Prompt readers of state took a bridge to twice its memory

**State:** fixed

A model-run tester had 2,000 peers read 400 KiB of two channels at once. A bridge of 256 MiB reached 482 MiB, and a third of the reads failed.

**Cause.** Each read had its own page made and queued between bridges, before anything counted it.

**Fix.** Equal reads share a page, which counts once. A home makes none for a link that is behind, and large answers share history's bound on the bytes in the network. [The design](../state-reads-under-load.md) has the measurements and the cost.

**Test.** `TestEqualReadsShareOnlyARequestThatIsSentAfterTheyCame` and `TestNoRequestIsSentForReadersWhoHaveGone`.
