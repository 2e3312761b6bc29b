# A lab test once hung after two of three bridges were killed and restarted

**State:** open, with no test

**Found** by one run of `TestThreeMachinesPlayOneTrace` under the race detector, at 91b5d49. Its closing sends were never saved.

**Tried.** A model-run tester killed two or all bridges 64 times, and it did not show. Whether the lab or the product stalled is not known.
