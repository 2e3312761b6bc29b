// The slowest read and the slowest delivery while one of four real bridges fails, in each of nine ways or those named.
import { parseArgs } from "node:util";
import { Network } from "../test/support/network.js";
import { FAULTS, postThrough, readThrough, type Stage } from "../test/support/one-fault.js";
import { setup } from "../test/support/program.js";

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { "round-trip-ms": { type: "string", default: "0" }, posts: { type: "boolean" } },
});

setup();
for (const [name, fault] of Object.entries({ killed: {}, ...FAULTS })) {
  if (positionals.length > 0 && !positionals.includes(name)) continue;
  const network = await Network.start({ shards: 4, bridges: 4 });
  try {
    await network.allowCuts(Number(values["round-trip-ms"]));
    const killing: Stage = { client: (...args) => network.client(...args), fail: (bridge) => network.kill(bridge) };
    const outcomes = await (values.posts ? postThrough : readThrough)(name === "killed" ? killing : network, fault);
    const wrong = outcomes.find(({ got }) => got !== 1);
    if (wrong) throw new Error(`${name}: ${JSON.stringify(wrong)}`);
    const { kind, turn, ms } = outcomes.reduce((slowest, next) => (next.ms > slowest.ms ? next : slowest));
    console.log(`${name}: the slowest of ${outcomes.length} took ${Math.round(ms)} ms (${kind}, turn ${turn})`);
  } finally {
    await network.stop();
  }
}
