# After a brief loss of its links, a tail stayed on the standby bridge

**State:** fixed

**Found** by a model-run tester. When that path later lost packets, the tail took 15 to 22 s beside a sound primary.

**Cause.** A read goes to the standby after two failures and stays with the bridge that answers. That suits a read that ends, but a tail never does.

**Fix.** A tail returns to the primary after 1 s. While the primary keeps failing, the next stay is twice as long, up to 16 s. In one run of the tester's script the tail took 1.3 s.

**Cost.** Beside a primary that fails only its tails, each return costs two failed requests.

**Test.** `TestATailReturnsToItsPrimaryAndEverLaterWhileThatFails`.
