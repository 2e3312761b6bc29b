# `import` refused a true export in which a user had more entries than the limit

**State:** fixed

**Found** by a model-run tester. `network recover` had saved 20 stranded entries about a message, beside 20 newer ones.

**Cause.** The import enforced a limit that a network rightly passes for acknowledged writes, and [can pass after a move](entry-limit-off-after-move.md).

**Fix.** The limit holds only for entries without an exported ID.

**Cost.** None. **Test.** `TestOnlyAnExportCanHaveMoreEntriesThanTheLimit`.
