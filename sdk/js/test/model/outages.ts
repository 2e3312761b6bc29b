// When a bridge has no way to a home, by the timers in internal/bridge/feed/home.go and internal/home/replica/election.go.
import type { Fault } from "../support/one-fault.js";

export const BRIDGES = ["bridge-0", "bridge-1", "bridge-2", "bridge-3"];
/** The first seat leads. */
export const SEATS = BRIDGES.map((_, shard) => [...BRIDGES, ...BRIDGES].slice(shard, shard + 3));

const SILENT_LEADER_MS = 700;
const DEAF_LEADER_MS = 1000;
const TICK_MS = 100;
const LATE_FEED_MS = 450;
const PROBE_MS = 200;

/** For how long after a fault a bridge can neither read from a home nor save there. */
export function outageMs(bridge: string, home: number, victim: string, fault: Fault, rttMs: number): number {
  const { mute, bridges = 0 } = fault === "frozen" ? { mute: true, bridges: 3 } : fault;
  const lost = BRIDGES.filter((name) => name !== victim).slice(0, bridges);
  const talk = (a: string, b: string) => !(a === victim && lost.includes(b)) && !(b === victim && lost.includes(a));
  const seats = SEATS[home] ?? [];
  const leader = seats.find((seat) => seats.some((other) => other !== seat && talk(seat, other))) ?? "";
  const serves = (seat: string) => talk(bridge, seat) && talk(seat, leader);
  if (!seats.some(serves)) return Infinity;
  // The election takes three round trips, and a probe two.
  if (leader !== seats[0]) return (mute ? SILENT_LEADER_MS : DEAF_LEADER_MS) + TICK_MS + PROBE_MS + 5 * rttMs;
  // A bridge without a seat may have had its feed from any of them.
  const sources = seats.includes(bridge) ? [bridge] : seats;
  return sources.every(serves) ? 0 : LATE_FEED_MS + PROBE_MS + 4 * rttMs;
}
