# Returns among many shards

**Problem.** With the same load on each host, a fifth of the peers were back in 3.0 s among 4 shards, 6.3 s among 16 and 12.9 s among 128
([what grows with size](what-grows-with-size.md)). This entry follows a return's code at both ends, and removes what it can.
