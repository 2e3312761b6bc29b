# After a force was cut short, the next accepted a vacated bridge's old copy

**State:** fixed before any release had it

**Found** by a model-run tester, on real processes. Five saved messages were lost, although a running bridge had them. The command had said that entries would be lost, but did not refuse as the manual promises.

**Cause.** A force refuses a survivor whose seat had been vacated while a later copy is at hand. It learns of the vacancy from the seat record, and the first force's map had replaced that record.

**Fix.** While a forced epoch has not begun, a bridge counts as a holder only if its copy goes as far as that of the first force's survivor. Any other needs `--empty`.

**Test.** `TestAForceThatWasCutShortDoesNotMakeAVacatedCopyAsGoodAsAHolders`, which failed first.
