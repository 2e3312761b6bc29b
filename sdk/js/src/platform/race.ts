import type { LookupAddress } from "node:dns";
import type { Socket } from "node:net";
import { Deferred } from "../util/deferred.js";

/** How long an address is tried alone. As in the Go peer. */
const HEAD_START_MS = 250;

function alternateFamilies(addresses: readonly LookupAddress[]): string[] {
  const first = addresses.filter(({ family }) => family === addresses[0]?.family);
  const other = addresses.filter((address) => !first.includes(address));
  return addresses.flatMap((_, i) => [first[i]?.address ?? [], other[i]?.address ?? []].flat());
}

/**
 * Connects to whichever address answers first. Node's own choice abandons each attempt when it begins the next,
 * so it can reach only a name's last address over a round trip of more than 250 ms.
 */
export async function raceAddresses(
  addresses: readonly LookupAddress[],
  connect: (address: string) => Socket,
  signal: AbortSignal,
): Promise<Socket> {
  signal.throwIfAborted();
  const [untried, trying, won] = [alternateFamilies(addresses), new Set<Socket>(), new Deferred<Socket>()];
  const errors: Error[] = [];
  let timer: NodeJS.Timeout | undefined;
  const tryNext = () => {
    clearTimeout(timer);
    const address = untried.shift();
    if (!address && trying.size === 0) won.reject(new AggregateError(errors, errors.map((e) => e.message).join("; ")));
    if (!address) return;
    const socket = connect(address);
    trying.add(socket);
    socket.once("connect", () => won.resolve(socket));
    socket.once("error", (error) => {
      errors.push(error);
      trying.delete(socket);
      tryNext();
    });
    timer = setTimeout(tryNext, HEAD_START_MS);
  };
  signal.addEventListener("abort", () => won.reject(signal.reason));
  tryNext();
  try {
    const winner = await won.promise;
    trying.delete(winner);
    return winner;
  } finally {
    untried.length = 0;
    clearTimeout(timer);
    for (const loser of trying) loser.destroy();
  }
}
