# Between the cutoff and the sweep, history showed a message that had lost its key and could not be deleted

**State:** fixed

A model-run tester of disks found it, in plain use under retention: one answer had two messages with one key, and `DELETE` got 400 for a message that the next query returned.

**Cause.** Sends are judged by the logged cutoff, so that all seats decide alike. Reads went by what the seat had swept, up to 30 s later.

**Fix.** A query whose range reaches before the cutoff is answered as it would be after the sweep. So is a tail from the start, and with it `export`. A tail that is under way still gets what has yet to be swept: the cutoff moves with every entry, and one that stopped for each expiry could fall behind it for ever.

**Cost.** Under retention a query reads its first record once more, and a tail from the start searches each channel for the cutoff.

**Test.** `TestWhatHasLostItsKeyIsNotReadBeforeItIsSwept`.
