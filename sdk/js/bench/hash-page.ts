import { loadSha256, sha256 } from "../src/protocol/sha256.js";
import { concat, randomBytes } from "../src/util/bytes.js";

const PAGES = 100;
const records = Array.from({ length: 240 }, () => ({ header: randomBytes(80), body: randomBytes(1016) }));
const digest = async (bytes: Uint8Array<ArrayBuffer>) => new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));

/** Ways to chain one page: a hash of each payload, and a link that depends on the one before. */
const ways: Record<string, () => Promise<unknown>> = {
  async WebAssembly() {
    return records.reduce<Uint8Array>(
      (hash, { header, body }) => sha256(hash, header, sha256(body)),
      new Uint8Array(32),
    );
  },
  async WebCrypto() {
    const bodies = await Promise.all(records.map(({ body }) => digest(body)));
    let hash = new Uint8Array(32);
    for (const [i, { header }] of records.entries()) hash = await digest(concat(hash, header, bodies[i] ?? []));
  },
  async "WebCrypto for payloads, WebAssembly for links"() {
    const bodies = await Promise.all(records.map(({ body }) => digest(body)));
    return records.reduce<Uint8Array>(
      (hash, { header }, i) => sha256(hash, header, bodies[i] ?? header),
      new Uint8Array(32),
    );
  },
};

/** Records a second, for each way. */
export async function compare(): Promise<Record<string, number>> {
  await loadSha256();
  const rates: Record<string, number> = {};
  for (const [name, chain] of Object.entries(ways)) {
    await chain();
    const start = performance.now();
    for (let page = 0; page < PAGES; page++) await chain();
    rates[name] = Math.round((PAGES * records.length * 1000) / (performance.now() - start));
  }
  return rates;
}
