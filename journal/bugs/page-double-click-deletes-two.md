# On the chat page, a double click on Delete also deleted the message above

**State:** fixed

**Found** by a model-run tester of the page, 4 of 4 times.

**Cause.** The first deletion shrank its row, and the button above slid under the pointer. A message that arrives just before a click moves the rows in the same way.

**Fix.** The first click arms the button, and a second on the same button deletes. A click that lands elsewhere only arms that one.

**Cost.** A deletion takes two clicks.

**Test.** `page.test.ts`, "clicks that land on a row which has moved under the pointer delete nothing".
