# A leader is judged on the path that sends take

**The problem.** Sends reach a leader over the bridges' trunks, but it was judged only on the seats' links, which bring it nothing but small answers.
When packets of over 1,400 bytes could not reach it, it kept its quorum, and 105 to 111 of 120 posts failed beside two sound bridges.

**Decision.** A bridge times a ping behind any send that is overdue on a trunk. A seat takes the worse of that and Raft's round trip, and the rule that already replaced late leaders decides.
With six peers posting twice a second in all, none of 120 posts then failed or took over 5 s. In the group's simulation the leader is replaced within 3.5 s.

| option | verdict |
| --- | --- |
| Go by a trunk's silence | Frames can still come in while nothing gets out, and each new link carries small packets at first. So the timing outlasts a link, and a new link must carry a ping of 9 KiB. |
| Go by the age of the unanswered sends | A seat that only passes sends on would look as slow as the leader behind it. |
| Send large pings all the time | It costs every idle pair of seats. Instead a follower with no sends of its own tests the way when the other speaks up. |
| Drop Raft's round trip from the judgement | By reasoning, a leader with a narrow way out answers small pings promptly while its entries queue. |
| Ping after 0.7 s, and not 0.3 | Tried. On full bridges in the simulator, the slowest delivery of 16 seeds was 4.6 s with no ping, 5.2 s at 0.3 and 4.7 s at 0.7. But at 0.7 a force over long round trips ([K32](bugs/K32.md)) took 8.9 s on one seed, where 8.4 are allowed. Neither seed was traced. |
| Have a leader tell its followers whom it passes over | Not needed once both followers pass over any seat that loses the lead while it is slow. |

A trunk that has a MiB of sends answered during one ping is overloaded and not faulty, so its timing starts again. An election there would only put those sends in doubt.

Slow sends do not keep leaders changing. In six simulated minutes, a follower with no working trunk began no term, nor did sends that took 1.2 s everywhere. Such a leader cost one term, and a jam of every trunk cost three.

[Seats judge seats](seats-judge-seats.md) has since replaced the fixed limits, and takes these pings as an input.

**What stays.** Two older rules remain: a first seat that twice goes silent is passed over, and a leader that must go takes a late heir if it finds no other.
A path that drops only packets of over 9 KiB may not be found. The whole-network simulator times its trunks, but does not tell its seats.

**Tests.** `TestALeaderThatSendsCannotReachIsReplaced`, `TestSlowSendsDoNotKeepLeadersChanging` and `TestATrunkThatIsJammedOneWayStaysLateUntilALargePingCrosses`.
