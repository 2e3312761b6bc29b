# `shardline history` called a healthy peer silent when downloads shared its link

**State:** fixed

**Found** by a model-run tester of the clients: 4 of 8 commands failed at 256 kbit/s.

**Cause.** The command line gave a connection up after 45 s of silence. History has nothing to write while it waits behind other reads.

**Fix.** After 35 s the command asks the peer something else, and waits on if that is answered within 10 s. Keep-alives in the answer would have broken clients: its status is not known yet, and a blank line is not JSON.

**Cost.** None. A frozen peer is given up as soon as before.

**Test.** `TestASlowAnswerIsAwaitedWhileThePeerAnswersOthers`, which failed first.
