# The last eighth

The questions were written before the machines were started.

1. **Have the fixes since 0.11.0 changed `million` or `commonhall` on real hosts?** [The cure for jammed hosts](jammed-hosts.md) changes how every Go peer dials and resends, and has run only on the rig.
   What grows with the number of shards needs an eighth: 24 three-core hosts of bridges and 46 four-core hosts of peers. Both releases play on the same hosts, in turn.
2. **Does a real host of peers that was starved now recover?** One in [the whole run](the-million-again.md) never did. Starving one host of the eighth on purpose answers that, so the whole is not played again.
