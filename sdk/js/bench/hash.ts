// How fast Chromium, slowed four times, can chain 1 KB records. A 100 Mbit/s link brings 11,000 a second.
import { Sandbox } from "../test/support/sandbox.js";

const sandbox = await Sandbox.open<typeof import("./hash-page.js")>("bench/hash-page.ts");
try {
  await sandbox.load(4);
  for (let round = 0; round < 3; round++) console.log(await sandbox.call("compare"));
} finally {
  await sandbox.close();
}
