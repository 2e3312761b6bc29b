# Healing overrode `network replace`, which then failed

**State:** fixed

**Found** by a model-run tester. It also failed three tests on an overloaded machine.

**Cause.** The leader reported its vacancy as overdue, then noticed that the seat now waited for the operator's successor, and then acted on its own report.

**Fix.** The leader goes by its timer as it is now. A running successor has 30 s to begin, as healing's own newcomer has, and an order that was planned before the request is void. If the successor really stays away and healing drops the request, the command says so at once.

**Test.** `TestAnOperatorsSuccessorIsNotBlamedForTheVacancyBeforeIt`, `TestARunningSuccessorGetsAsLongToBeginAsHealingsOwn` and `TestAMoveSaysThatHealingHasDroppedItsRequest`, all seen failing, and `TestAnOrderThatWasPlannedBeforeARequestIsVoid`. The three tests that had failed set a wait of 1 s together with their move. That was loosened for a while, and is strict again.

**Cost.** None.
