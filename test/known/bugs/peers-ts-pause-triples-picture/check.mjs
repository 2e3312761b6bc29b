// Four TypeScript phones, each on an uplink of 128 kbit/s with a buffer of 30 KB, post three pictures. --control: the buffer has 8 KB.
import { fork } from "node:child_process";
import { shape } from "./shape.mjs";
import { Site, log, verdict } from "./site.mjs";
await verdict(async (control) => {
  process.env.QUEUE = control ? 8000 : 30000;
  const s = await Site.create({ shards: 2 });
  const runs = await Promise.all([2, 3, 4, 5].map((n) => new Promise((ok) => {
    const user = `u${n}`, given = { options: s.options(user), dir: `${s.root}/${user}`, album: s.channel(0, user), club: s.channel(1, user) };
    const phone = fork("phone.mjs", [JSON.stringify(given)], { gid: shape(n, 2000, 128) });
    phone.on("message", (said) => (said.identity ? phone.send(s.grant(user, said.identity)) : (log(JSON.stringify(said)), ok(said))));
  })));
  const bad = runs.filter(({ copies, slowest }) => copies.length > 3 && slowest > 12000);
  return bad.length > 0 && `${bad.length} of 4 phones sent copies, and a text waited up to ${Math.max(...bad.map((run) => run.slowest))} ms, where a picture needs 8.2 s`;
});
