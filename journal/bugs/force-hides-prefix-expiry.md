# The preview of a force did not say what a prefix's retention had expired on the survivor

**State:** fixed

**Found** by a model-run tester, who also saw it name a day of 1970 after an import.

**Cause.** A bridge reported only the network's cutoff, and did so too for the one that stands for what an import never had.

**Fix.** It reports each scope's, and the preview has a line for each. It leaves the import's out.

**Cost.** None. **Test.** `TestACopySaysWhatAPrefixHasExpiredInIt`.
