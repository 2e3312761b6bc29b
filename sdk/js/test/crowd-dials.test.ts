import { expect, test } from "vitest";
import { Dialler, type Need } from "../src/connection/dialler.js";
import type { NetworkMap } from "../src/protocol/netmap.js";
import type { PublicKey } from "../src/protocol/public-key.js";
import { seeded } from "./support/talk.js";

const TICK_MS = 100;
const CLIENTS = 600;
/** The share of a handshake that a bridge spends on a dial which is given up in its line. */
const WASTE = 0.25;
/** When the uplink closes any silent link. */
const DEAD_MS = 11_900;
const key = { text: "key" } as PublicKey;
const seats = ["a", "b", "c"].map((name) => ({ name, key, url: `wss://${name}` }));
const map = { placement: () => [0], seats: () => seats, bridges: seats, credentials: [] } as unknown as NetworkMap;

interface Client {
  readonly dialler: Dialler;
  dials: Dial[];
}
type Dial = Parameters<Dialler["stuck"]>[0] & { client: Client };

/** Lets a crowd dial doors that serve in order of arrival, and that would need `floorMs` if no dial were wasted. */
function letIn(need: Need, floorMs: number, frozen = "", lineMs = Infinity) {
  const lines = seats.map(({ url }) => ({ url, dials: [] as Dial[], room: 0 }));
  const perTick = CLIENTS / (frozen ? 2 : 3) / (floorMs / TICK_MS);
  const waiting = new Set<Client>();
  for (let seed = 0; seed < CLIENTS; seed++) {
    const dialler = Object.assign(new Dialler(["wss://a"], key, [], undefined, seeded(seed)), { need });
    dialler.useMap(map);
    waiting.add({ dialler, dials: [] });
  }
  let [now, dials] = [0, 0];
  for (; waiting.size > 0 && now < 120_000; now += TICK_MS) {
    for (const client of waiting) {
      const { dialler } = client;
      for (const dial of client.dials) dial.hungUp = dial.target.url !== frozen && now - dial.dialledAt >= lineMs;
      const over = client.dials.filter(
        (dial) => dial.hungUp || dialler.stuck(dial, now) || now - dial.dialledAt > DEAD_MS,
      );
      for (const dial of over) {
        dialler.ended(dial, now, 0);
        const line = lines.find(({ url }) => url === dial.target.url);
        if (line && dial.hungUp) line.room -= WASTE * line.dials.splice(0, line.dials.indexOf(dial) + 1).length;
      }
      client.dials = client.dials.filter((dial) => !over.includes(dial));
      const target = dialler.next(now, client.dials, need === "spare");
      if (!target) continue;
      const dial = { target, dialledAt: now, heardAt: now, proved: false, welcomed: false, client };
      dialler.dialled(dial, client.dials);
      client.dials.push(dial);
      lines.find(({ url }) => url === target.url)?.dials.push(dial);
      dials++;
    }
    for (const line of lines.filter(({ url }) => url !== frozen)) {
      for (line.room = Math.min(line.room, 0) + perTick; line.room > 0 && line.dials.length > 0; ) {
        const dial = line.dials.shift() as Dial;
        const served = dial.target.key && dial.client.dials.includes(dial) && waiting.delete(dial.client);
        line.room -= served ? 1 : WASTE;
      }
    }
  }
  return { lastMs: now, abandoned: dials / CLIENTS - 1 };
}

test.each([
  { need: "return", floorMs: 4000, mostAbandoned: 1.1 },
  { need: "return", floorMs: 9000, mostAbandoned: 3 },
  { need: "failover", floorMs: 4000, mostAbandoned: 1.6 },
  { need: "spare", floorMs: 4000, mostAbandoned: 0 },
] as const)("a crowd with a $need is in as soon as its bridges allow: $floorMs ms", (row) => {
  const { lastMs, abandoned } = letIn(row.need, row.floorMs);
  expect(lastMs).toBeLessThan(1.15 * row.floorMs);
  expect(abandoned).toBeLessThanOrEqual(row.mostAbandoned);
});

test("a crowd gets in beside a frozen seat", () => {
  expect(letIn("return", 4000, "wss://a").lastMs).toBeLessThan(5500);
});

test.each(["", "wss://a"])("doors that hang up keep a long crowd's dials from taking their time: %s", (frozen) => {
  const [silent, told] = [letIn("return", 20_000, frozen), letIn("return", 20_000, frozen, 8400)];
  expect(told.abandoned).toBeLessThan(silent.abandoned / 2);
  expect(told.lastMs).toBeLessThan(0.6 * silent.lastMs);
});
