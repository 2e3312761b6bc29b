import { base64url } from "jose";
import type { Appeal } from "../access/appeal.js";
import { checkCount, checkKind, checkName } from "../limits.js";

import { Asker, type StateRequests } from "./requests.js";

const MAX_USERS = 1000;
const PATIENCE_MS = 12_000;
/** A bridge waits 5 s for the other servers. */
const ANSWER_MS = 6000;

export interface Presence {
  readonly user: string;
  /** It is null if no device was found, but a server that may have one has not answered. */
  readonly online: boolean | null;
  /** The identities of up to 16 devices that are connected. */
  readonly devices: string[];
}

export async function askPresence(
  requests: StateRequests,
  appeal: Appeal,
  given: readonly string[],
): Promise<Presence[]> {
  checkKind("the users", Array.isArray(given), "an array of names");
  const users = [...given];
  checkCount("the number of users", users.length, MAX_USERS);
  for (const user of users) checkName("user name", user);
  const { sightings, partial } = await requests.askPresence(new Asker(appeal, PATIENCE_MS, ANSWER_MS), users);
  const seen = new Map(sightings.map(({ user, devices }) => [user, devices.map((key) => base64url.encode(key))]));
  return users.map((user, i) => {
    const devices = seen.get(i);
    if (devices?.length) return { user, online: true, devices };
    // A sighting of no device says that the user is in doubt.
    return { user, online: devices || partial ? null : false, devices: [] };
  });
}
