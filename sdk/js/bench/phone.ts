// A phone that returns after two days: Chromium slowed four times, with checking and IndexedDB on,
// behind a shaped link to real bridges.
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { randomBytes } from "../src/util/bytes.js";
import { Network } from "../test/support/network.js";
import { setup } from "../test/support/program.js";
import { Sandbox } from "../test/support/sandbox.js";
import { Shaper } from "../test/support/shaper.js";
import { numbered, say } from "../test/support/talk.js";

const PAYLOAD_BYTES = 1000;
/** With the record's other fields, for the user "writer" and a send key of 22 characters. */
const RECORD_BYTES = PAYLOAD_BYTES + 99;
const SCREENFULS = 9;
const CATCH_UPS = 3;

const number = (usual: number) => ({ type: "string", default: String(usual) }) as const;
const { values } = parseArgs({
  options: { messages: number(130_000), megabits: number(100), rtt: number(80), slowdown: number(4) },
});
const rttMs = Number(values.rtt);
const channels = numbered("channel", 20);

/** Fills the channels, the one of rank r with a share of 1/r, and returns how many messages that made. */
async function fill(network: Network): Promise<number> {
  const shares = channels.reduce((sum, _, i) => sum + 1 / (i + 1), 0);
  const writer = await network.client("writer");
  let total = 0;
  for (const [i, channel] of channels.entries()) {
    for (let left = Math.max(Math.round(Number(values.messages) / shares / (i + 1)), 50); left > 0; left -= 2000) {
      const payloads = Array.from({ length: Math.min(left, 2000) }, () => randomBytes(PAYLOAD_BYTES));
      total += (await say(writer, channel, payloads)).length;
    }
  }
  await writer.close();
  return total;
}

const spread = (samples: number[], digits = 0) => {
  const sorted = samples.toSorted((a, b) => a - b).map((sample) => sample.toFixed(digits));
  return `median ${sorted[sorted.length >> 1]} (${sorted[0]} to ${sorted.at(-1)}, ${sorted.length} runs)`;
};

setup();
const network = await Network.start({ shards: 4, bridges: 4, peers: 0 });
const shaper = await new Shaper(Number(values.megabits), rttMs).cover(network.urls);
const phone = await Sandbox.open<typeof import("./phone-page.js")>("bench/phone-page.ts");
try {
  await network.liftLimits();
  const total = await fill(network);
  const results = [];
  for (let round = 0; round < SCREENFULS; round++) {
    await phone.load(Number(values.slowdown));
    const identity = await phone.call("open", network.key, shaper.routes, `phone ${round}`);
    await phone.call("leave", await network.grant("phone", identity), channels);
    await sleep(1000);
    const whole = round >= SCREENFULS - CATCH_UPS;
    const result = await phone.call("comeBack", whole);
    if (result.shown !== 50 * channels.length || (whole && result.inOrder !== total)) {
      throw new Error(`of ${total} messages: ${JSON.stringify(result)}`);
    }
    results.push(result);
  }
  const seconds = results.slice(-CATCH_UPS).map(({ catchUpMs }) => catchUpMs / 1000);
  const used = seconds.map((taken) => (100 * total * RECORD_BYTES) / taken / shaper.bytesPerSecond);
  console.log(`${values.megabits} Mbit/s, ${rttMs} ms round trip, CPU slowed ${values.slowdown} times`);
  console.log(`newest 50 of 20 channels, ms: ${spread(results.map((r) => r.screenfulMs))}; target ${100 + 4 * rttMs}`);
  console.log(`catch-up of ${total} messages of 1 KB, s: ${spread(seconds, 2)}`);
  console.log(`share of the link, from reconnecting to the last write, %: ${spread(used, 1)}`);
} finally {
  await phone.close();
  shaper.close();
  await network.stop();
}
