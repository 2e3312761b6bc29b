# The chat page forgot a chosen name, and a double click passed its question

**State:** fixed

**Found** by a model-run tester of the page.

**The name.** A chosen name was kept only in the address. The address that `up` prints then opened under the old guest's name, and the chosen name's unsent posts stayed in its storage.
The page now remembers the last name, for the tab and for the browser. That alone would strand the posts of any earlier name, so the page also links to each other name that has unsent posts.

**The double click.** Its first click asked "Delete for everyone?", and its second answered. In the same way it left two channels, or went offline and online again, and a held Enter key did likewise.
One listener now drops the repeats of a press on any button.

**Tests.** Four in `page.test.ts`, in Chromium, from "neither a double click nor a held key passes the question" on. Two older tests had deleted with a double click, and now answer the question.
