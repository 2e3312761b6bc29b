# A backend that sent one payload under one key for over 700 users got `key_deleted` for its own repeats

**State:** fixed

**Found** by a model-run tester.

**Cause.** A salt's stem leaves the user out, and no two sends of a device had the same salt. So each user's send took the next tick of 64 ms, and soon lay beyond the 45 s in which a home looks.

**Fix.** Salts need to differ only among one user's sends, so both clients now count the used ticks for each user. Putting the user into the stem would have made every earlier deleted post of a backend unprovable.

**Cost.** A client counts the used ticks for each user, and no longer once for all. That was not measured. Salts are made as before.

**Tests.** `TestOneSendForManyUsersCanBeProvedForEach`, and "one send for many users has a salt of its time for each" in `write-order.test.ts`.
