# The last eighth

The questions were written before the machines were started.

1. **Have the fixes since 0.11.0 changed `million` or `commonhall` on real hosts?** [The cure for jammed hosts](jammed-hosts.md) changes how every Go peer dials and resends, and has run only on the rig.
   What grows with the number of shards needs an eighth: 24 three-core hosts of bridges and 46 four-core hosts of peers. Both releases play on the same hosts, in turn.
2. **Does a real host of peers that was starved now recover?** One in [the whole run](the-million-again.md) never did. Starving one host of the eighth on purpose answers that, if the jam can be made that way.
3. **Does the whole million now finish, with nothing lost?** I wrote this after the runs for the second question, in which no host jammed in either release. The last whole run was stopped with 841,016 deliveries due,
   so no run of a released build shows that for all million. The jam came only there, and what grows with 128 shards needs them all: 192 three-core hosts of bridges and 294 five-core hosts of peers, for one run.
