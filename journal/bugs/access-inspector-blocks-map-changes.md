# A grant that may only inspect could block every change of the map

**State:** fixed

A model-run tester kept one bridge reserved with an operator's grant. The drop of that grant's issuer failed after 40 s.

**Cause.** Any link that could inspect could also reserve.

**Fix.** Only a link with [a mandate](access-leaked-issuer-blocks-own-drop.md) reserves. Another link's request is answered, and holds nothing.

**Cost.** Commands of 0.8.0 no longer take turns at upgraded bridges. Their changes still merge.

**Test.** `TestTheNetworksKeyAloneDropsAnIssuerAndErasesAUser`.
