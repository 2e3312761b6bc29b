# A draining bridge ignored SIGINT, if a script had started it in the background

**State:** fixed

**Found** by a model-run tester, who read the code and then reproduced it.

**Cause.** After the first signal the program relied on the next one's default action. But a shell starts its background commands with SIGINT ignored, and Go restores that.

**Fix.** Every command goes on reading signals, and exits at the next SIGINT or SIGTERM.

**Cost.** None.

**Test.** `TestSIGINTEndsTheDrainOfAScriptsBackgroundBridge`, which failed first.
