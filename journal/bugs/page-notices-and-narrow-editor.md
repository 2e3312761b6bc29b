# The chat page's notices were for programmers, and its editor did not fit a phone

**State:** fixed

**Found** by a model-run tester. Notices quoted `ws://` addresses and callbacks, "2 online" stayed while offline, an edit's limit was not named and its error stayed, only Escape closed the editor, and a long name took eight lines at 320 px.

**Cause.** Errors were shown as the client words them, a change of status drew nothing, and the title could wrap.

**Fix.** `describe` words every error that the page shows. The editor has Save, Cancel and its own line for an error.

**Cost.** None is known, and nothing was measured.

**Test.** The last two in `page-edits.test.ts`, and the last in `page-unsent.test.ts`, which failed first.
