// An app that starts after two days away, in Chromium with checking and IndexedDB on, behind a shaped link to real
// bridges. It shows every channel's count and the open channel's newest 50, and then fetches the rest of that channel.
import { parseArgs } from "node:util";
import { randomBytes, utf8 } from "../src/util/bytes.js";
import { Network } from "../test/support/network.js";
import { setup } from "../test/support/program.js";
import { Sandbox } from "../test/support/sandbox.js";
import { Shaper } from "../test/support/shaper.js";
import { numbered, say } from "../test/support/talk.js";
import { chatter } from "./chatter.js";

/** A record's other fields, for the user "writer" and a send key of 22 characters. */
const RECORD_OVERHEAD = 99;
/** For TCP and TLS. A call of the backend takes one more. */
const ROUND_TRIPS_TO_CONNECT = 2;

const text = (usual: string | number) => ({ type: "string", default: String(usual) }) as const;
const { values } = parseArgs({
  options: {
    channels: text(200),
    messages: text(130_000),
    rtt: text(80),
    runs: text(3),
    seed: text(1),
    /** Each is megabits a second and how many times the browser is slowed. */
    phones: text("100/1,100/4"),
    encrypted: { type: "boolean" },
  },
});
const [rttMs, messages] = [Number(values.rtt), Number(values.messages)];
const channels: [string, ...string[]] = ["town square", ...numbered("community/channel", Number(values.channels) - 1)];
const post = chatter(Number(values.seed));
const payload = () => (values.encrypted ? randomBytes(1000) : utf8(post()));

/** Gives each club three posts, and returns the bytes of the town square's records. */
async function fill(network: Network): Promise<number> {
  const writer = await network.client("writer");
  await Promise.all(channels.slice(1).map((club) => say(writer, club, [payload(), payload(), payload()])));
  let bytes = 0;
  for (let left = messages; left > 0; left -= 2000) {
    const payloads = Array.from({ length: Math.min(left, 2000) }, payload);
    bytes = payloads.reduce((sum, { length }) => sum + length + RECORD_OVERHEAD, bytes);
    await say(writer, channels[0], payloads);
  }
  await writer.close();
  return bytes;
}

async function comeBack(shaper: Shaper, slowdown: number, plain: boolean) {
  const grantMs = (ROUND_TRIPS_TO_CONNECT + 1) * rttMs;
  const device = { network: network.key, routes: shaper.routes, database: crypto.randomUUID(), grantMs, plain };
  await phone.load(1);
  const grant = await network.grant("phone", await phone.call("open", device));
  await phone.call("leave", grant);
  await phone.load(slowdown);
  const before = shaper.bytesDown;
  const got = await phone.call("comeBack", device, grant, channels);
  const want = {
    counted: messages + 3 * (channels.length - 1),
    previews: channels.length,
    inOrder: messages,
    shown: 50,
  };
  if (JSON.stringify(got) !== JSON.stringify({ ...got, ...want })) throw new Error(`got ${JSON.stringify(got)}`);
  return { ...got, wireBytes: shaper.bytesDown - before };
}

setup();
const network = await Network.start({ shards: 4, bridges: 4, peers: 0 });
const phone = await Sandbox.open<typeof import("./away-page.js")>("bench/away-page.ts");
try {
  await network.liftLimits();
  const recordBytes = await fill(network);
  console.log(`${channels.length} channels, ${(recordBytes / 1e6).toFixed(0)} MB missed, ${rttMs} ms round trips`);
  for (const [megabits = 0, slowdown = 1] of values.phones.split(",").map((kind) => kind.split("/").map(Number))) {
    const shaper = await new Shaper(megabits, rttMs, ROUND_TRIPS_TO_CONNECT).cover(network.urls);
    for (let run = 0; run < 2 * Number(values.runs); run++) {
      const plain = run % 2 === 1;
      const { screenMs, restMs, wireBytes } = await comeBack(shaper, slowdown, plain);
      const share = (bytes: number) => ((100_000 * bytes) / restMs / shaper.bytesPerSecond).toFixed(0);
      console.log(
        `${megabits} Mbit/s, slowed ${slowdown} times, ${plain ? "plain" : "compressed"}: counts and newest 50 in`,
        `${screenMs.toFixed(0)} ms; the rest in ${(restMs / 1000).toFixed(2)} s and ${(wireBytes / 1e6).toFixed(1)} MB,`,
        `with the link ${share(wireBytes)}% busy and records at ${share(recordBytes)}% of its rate`,
      );
    }
    shaper.close();
  }
} finally {
  await phone.close();
  await network.stop();
}
