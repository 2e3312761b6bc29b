# Repeating an interrupted `replace` of a dead bridge said only that the map has no such bridge

**State:** fixed

**Found** by a model-run tester of the operator's tools. Nothing was wrong with the network: the first command had retired the bridge, and the seats went on moving.

**Cause.** A map keeps a retired bridge's key, and not its name.

**Fix.** The command says that, and how to wait for the seats. It still fails, since it cannot tell the name from a mistyped one.

**Test.** `TestRepeatingTheReplacementOfARetiredBridgeSaysHowToGoOn`, which failed first.
