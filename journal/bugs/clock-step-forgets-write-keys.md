# Under a short retention, clocks that stepped 30 days ahead let a repeated write overwrite a newer value

**State:** fixed

**Found by** a model-run tester, who restarted all bridges 40 days ahead.

**Cause.** The horizon was the later of what the ages gave, which withstand a leap, and the cutoff less 30 days. The cutoff makes a leap up after one retention.

**Fix.** From feature level 3 only the ages move the horizon. The entry that raises the level freezes what the cutoff had reached, since a horizon that went back
would make seats that have trimmed judge a repeat differently from the others.

**Cost.** Under a retention of less than 5 days, a replaced write's name and user stay for 35 days, and not for 30 plus the retention.

**Test.** `TestUnderRetentionALeapOfTheClocksFreesNoSendKeyOfAWrite`.
