# A user's own posts, and those that she had just read, were unread on her other device

**State:** partly fixed

**Found** by a model-run tester, who posted offline and changed channel, or read posts and closed the tab.

**Cause.** The shared marker left out the user's own posts after it. A marker was saved at most once a second, and only from an animation frame, which a hidden tab does not get.

**Fix.** A second entry has the last 100 own posts, and the other device checks them against the history. A marker is saved at once, ten times in a row, and then once a second.

**Cost.** Up to ten more writes in a burst. A channel whose name has all 128 bytes gets no second entry.

**Left.** What is shown in the last moment before a tab closes, or the last second in a busy channel, is shared only when that device next opens the page. A tab that was closed as soon as a post showed missed it in 3 of 4 tries, and none of 4 did after 50 or 150 ms.
A last write at `pagehide` is no sure fix: the client signs and stores it only some milliseconds later, which a closing tab does not get.

**Test.** Three in `page-unsent.test.ts`, which failed first.
"what a tab shows just before it closes is read on the other devices, in a busy channel", in `known-page.test.ts`, is expected to fail.
