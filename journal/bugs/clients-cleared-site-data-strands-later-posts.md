# After a site's data was cleared under an open tab, later posts were stored and never sent

**State:** fixed

**Found** by a model-run tester of the clients. The next run held the post as unclaimed.

**Cause.** The storage went on in a new database, which had neither the device's key nor its user, and so looked like one of 0.1.0.

**Fix.** The client has the storage `retain` its key, network and user. `IndexedDbStorage` puts them back if it connects anew and finds one missing.

**Cost.** None.

**Test.** `page.test.ts`, "a post that is written after the site's data was cleared under the page is still its user's".
