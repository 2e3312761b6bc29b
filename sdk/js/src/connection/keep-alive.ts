import { BEAT_MS, type Link } from "./link.js";

/** A bridge stops counting a member after 12 s of silence, and closes any link after 35 s. */
const SPEAK_GAP_MS = 8000;
const PING_GAP_MS = 24_000;
/** While somebody asks about the user, speaking with the beats spares the radio a wake for each hail. */
const HAILED_GAP_MS = 2000;
const HAILED_MS = 120_000;
/** An idle phone then wakes its radio 950 times an hour. */
const LONGEST_QUIET_MS = 3800;
/** Both paths can break just after a beat. This, less the round trips of a move to the third seat, keeps the 5 s. */
const SAFE_QUIET_MS = 4200;
const ROUND_TRIPS = 10;

/**
 * Shows the bridges that the client is there. Pings wait for a beat, which has woken the radio anyway.
 * Rare beats are asked for only beside a standby, which tells the client if its primary freezes.
 */
export function keepAlive(primary: Link, standby: Link | undefined, now: number, onBeat: boolean): void {
  const waitMs = onBeat ? 0 : LONGEST_QUIET_MS;
  const safeMs = Math.min(Math.floor(SAFE_QUIET_MS - ROUND_TRIPS * primary.rttMs), LONGEST_QUIET_MS);
  const quietMs = standby?.welcomed && safeMs > BEAT_MS ? safeMs : 0;
  const changed = onBeat && Math.abs(quietMs - primary.quietMs) > BEAT_MS / 16;
  const speakGapMs = onBeat && now - primary.hailedAt < HAILED_MS ? HAILED_GAP_MS : SPEAK_GAP_MS;
  if (onBeat) primary.quietMs = quietMs;
  if (standby && now - standby.pingedAt > PING_GAP_MS + waitMs) standby.ping();
  if (changed || now - primary.pingedAt > PING_GAP_MS + waitMs) primary.ping();
  else if (now - primary.spokeAt > speakGapMs + waitMs) primary.speak();
}
