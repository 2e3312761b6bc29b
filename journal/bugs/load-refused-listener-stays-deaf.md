# A listener that a full seat had refused stayed deaf

**State:** fixed

A model-run tester filled the seats' new room for listenings, and then freed two thirds of it. Those who had been refused heard nothing 45 s later. No release had this.

**Cause.** Our fix for [the seats' budget](input-listenings-outside-the-budget.md) had refused bridges begin afresh only below a quarter of the room.

**Fix.** A seat notes whom it has refused, and has their bridge begin afresh as soon as one of them would be taken.

**Cost.** While a seat stays nearly full, such a bridge may repeat all its listenings there every 5 s.

**Test.** `TestARefusedListeningIsTakenOnceThereIsAnyRoom`.
