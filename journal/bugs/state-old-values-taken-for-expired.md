# Values older than the retention were taken for expired

**State:** fixed

**Found** by a model-run tester, who read every use of the cutoff. Each case was then shown by a test.

**Cause.** Retention passes state logs by, but three places still compared their records with the cutoff of messages.

- `erase` ignored the failure of such a value's deletion, and reported success while the value was still served.
- When send keys were made again from the records, as after damage in a survivor's copy, those of such writes were left out. A retry then overwrote a newer value on that seat, and seats that still had the key would have differed from it.
- A following backup gave up its copy from before a force, although that had such a value which the force had lost.

**Fix.** They now ask for the cutoff of the log in question, as the rules for applying an entry do.

**Tests.** `TestEraseReportsAFailureForAValueThatIsOlderThanTheRetention`, `TestADamagedTableCostsNoValueAndLetsNoRetryOverwriteOne` and `TestASpareWithAnOldValueThatAForceHasLostIsNotRedundant`.

**Since then.** In place of `TestASpareWithAnOldValueThatAForceHasLostIsNotRedundant` there is now `TestASpareWithAValueThatAForceHasLostIsRedundantOnceThatIsReplaced`.
