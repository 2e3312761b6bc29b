import { expect, test } from "vitest";
import { loadSha256 } from "../src/protocol/sha256.js";
import { OrderRows } from "../src/state/order-rows.js";
import { decodeWrite, encodeWrite } from "../src/state/write.js";
import { MemoryStorage } from "../src/storage/memory.js";
import { seeded } from "./support/talk.js";

await loadSha256();
const random = seeded(1);
const pick = (below: number) => Math.floor(random() * below);
const anyBytes = (most: number) => Uint8Array.from({ length: pick(most) }, () => pick(256));
const anyName = () => String.fromCodePoint(...Array.from({ length: 1 + pick(30) }, () => 1 + pick(0xd7ff)));

test("fuzz: a write to state is read as it was made", () => {
  for (let i = 0; i < 3000; i++) {
    const write = { name: anyName(), shared: random() < 0.5, value: random() < 0.8 ? anyBytes(40) : undefined };
    const { key, payload } = encodeWrite(write, anyName());
    expect(decodeWrite(key, payload)).toEqual(write);
  }
});

test("fuzz: garbled rows of the order of writes cost no other row", async () => {
  const storage = new MemoryStorage();
  let stored = { put: "", value: new Uint8Array() as Uint8Array };
  const put = (key: string, value: Uint8Array) => {
    stored = { put: key, value };
  };
  const rows = new OrderRows({ put } as never);
  const write = { entry: "sound", name: "w", number: 7, key: "k", keyUsed: true, salts: [], anySalt: false };
  rows.putWrite({ ...write, answer: { id: "id" } as never });
  const sound = stored.value;
  const garbled = Array.from({ length: 3000 }, (_, i) => {
    const value = sound.slice(0, random() < 0.2 ? pick(sound.length) : undefined);
    for (let edits = pick(4); edits >= 0; edits--) value[pick(value.length)] = pick(256);
    return { put: i % 2 ? `order/${i}` : `order/${i}/w`, value };
  });
  await storage.write([stored, ...garbled]);
  const { writes } = await OrderRows.load(storage);
  expect(writes.filter(({ entry }) => entry === "sound")).toMatchObject([write]);
});
