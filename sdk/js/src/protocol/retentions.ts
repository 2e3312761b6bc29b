import type { Facts } from "./facts.js";

const NETWORK_SUBJECT = "limit/retention_seconds";
const EVERY_CHANNEL = { name: "", prefix: true };

/** How long some channels keep their messages. Of those that a channel has, the shortest counts. */
export interface Retention {
  readonly name: string;
  readonly prefix?: boolean;
  readonly seconds: number;
}

/** The network's own is that of the empty prefix. Of rival facts on one subject, the one that keeps more counts. */
export function retentionsIn({ all }: Facts): Retention[] {
  const longest = new Map<string, Retention>();
  const take = (subject: string, { seconds, ...scope }: Omit<Retention, "seconds"> & Partial<Retention>) => {
    const kept = seconds || Infinity;
    if (kept > (longest.get(subject)?.seconds ?? 0)) longest.set(subject, { ...scope, seconds: kept });
  };
  const restated = all.some(({ subject }) => subject === NETWORK_SUBJECT);
  for (const { subject, value, legacy } of all) {
    if (subject === NETWORK_SUBJECT) take(subject, { ...EVERY_CHANNEL, seconds: JSON.parse(value) });
    if (legacy && !restated) take(subject, { ...EVERY_CHANNEL, seconds: legacy.limits?.retention_seconds });
    if (subject.startsWith("retention/")) take(subject, JSON.parse(value) ?? EVERY_CHANNEL);
  }
  return [...longest.values()].filter(({ seconds }) => seconds < Infinity);
}
