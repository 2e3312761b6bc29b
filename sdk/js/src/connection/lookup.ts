import { ADDRCONFIG, type LookupAddress } from "node:dns";
import { lookup } from "node:dns/promises";
import { setTimeout } from "node:timers/promises";

/** How long a dial waits for a fresh answer, if it has an earlier one. As in the Go peer. */
const HEAD_START_MS = 250;
/** Those of Node's own connections. */
const HINTS = process.platform === "win32" ? 0 : ADDRCONFIG;

const pending = new Map<string, Promise<LookupAddress[]>>();
const known = new Map<string, LookupAddress[]>();

/**
 * Node cannot cancel a lookup, and runs only two at a time. So dials share one for each name, and its answer
 * outlives those that have been given up.
 */
export function addressesOf(host: string): Promise<LookupAddress[]> {
  const fresh =
    pending.get(host) ??
    lookup(host, { all: true, hints: HINTS })
      .then((addresses) => {
        known.set(host, addresses);
        return addresses;
      })
      .finally(() => pending.delete(host));
  pending.set(host, fresh);
  const last = known.get(host);
  return last ? Promise.race([fresh.catch(() => last), setTimeout(HEAD_START_MS, last, { ref: false })]) : fresh;
}
