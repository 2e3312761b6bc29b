# A send that failed by itself broke a `Behind` chain, so the next overtook a refused one

**State:** fixed

A model-run tester of the Go package found it. With B refused and C too large, D behind C was saved, and the repeat of B came after it.

**Cause.** `Behind` looked only at the one send before. A send that ends by itself says nothing of those before it: a bad one, a reused key, or a repeat that the home answers at once.

**Fix.** A send keeps its link to the nearest earlier one that is open or is to be repeated, and `Behind` follows the links. Each link is shortened when its send ends, so an endless pipeline holds no more than its open sends. It costs nothing.

**Test.** `TestASendThatEndsByItselfBreaksNoChain`.
