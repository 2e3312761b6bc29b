# Healing overrode `network replace`, which then failed

**State:** fixed

**Found** by a model-run tester. It also failed three tests on an overloaded machine.

**Cause.** The leader reported its vacancy as overdue, then noticed that the seat now waited for the operator's successor, and then acted on its own report.

**Fix.** The leader goes by its timer as it is now. The command still waits a minute, and says that the seats go on moving, if its successor really stays away for the whole `--heal-after`.

**Test.** `TestAnOperatorsSuccessorIsNotBlamedForTheVacancyBeforeIt`, seen failing. The three tests had set a wait of 1 s together with their move, which no successor can meet on a slow machine. They now set it afterwards.

**Cost.** None.
