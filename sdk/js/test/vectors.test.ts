import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { Run } from "../src/protocol/chain.js";
import { decodeFrames } from "../src/protocol/frames.js";
import { firstIdAt, formatId, parseId } from "../src/protocol/id.js";
import { Identity } from "../src/protocol/identity.js";
import { NetworkMap } from "../src/protocol/netmap.js";
import { PublicKey } from "../src/protocol/public-key.js";
import { loadSha256 } from "../src/protocol/sha256.js";
import { proofStatement, sendStatement } from "../src/protocol/statements.js";
import { bigEndian, concat } from "../src/util/bytes.js";
import { seeded } from "./support/talk.js";

const vectors = JSON.parse(
  readFileSync(new URL("../../../internal/proto/chain/testdata/vectors.json", import.meta.url), "utf8"),
);
const bytes = (base64: string) => new Uint8Array(Buffer.from(base64, "base64"));

await loadSha256();
const network = new PublicKey(vectors.network);
const map = await NetworkMap.parse(vectors.map, network);
const device = await Identity.fromSeed(bytes(vectors.device.seed));

function decode(frame: Uint8Array) {
  const [decoded] = decodeFrames(concat(bigEndian(frame.length, 4), frame));
  if (decoded?.case !== "run") throw new Error("not a run");
  return decoded.value;
}

const check = async (frame: Uint8Array) => map.check(decode(frame));

test("keys, homes and placement agree with Go", () => {
  expect(device.key.text).toBe(vectors.device.identity);
  for (const { channel, home, epoch } of vectors.homes)
    expect([map.home(channel), map.epochOf(channel)]).toEqual([home, epoch]);
  expect(map.placement(device.key, vectors.placement.channels)).toEqual(vectors.placement.shards);
});

test("signatures agree with Go", async () => {
  const { proof, send } = vectors;
  const draft = { ...send, salt: bytes(send.salt), payload: bytes(send.payload) };
  expect(await device.sign(proofStatement(bytes(proof.bridge), bytes(proof.nonce)))).toEqual(bytes(proof.signature));
  expect(await device.sign(sendStatement(network, draft))).toEqual(bytes(send.signature));
});

test("IDs agree with Go", () => {
  expect(formatId(firstIdAt(new Date(vectors.first_id.time)))).toBe(vectors.first_id.id);
  for (const { id } of vectors.runs[1].messages) expect(formatId(parseId(id))).toBe(id);
  for (const bad of ["", "8".repeat(26), "0".repeat(25), `${"0".repeat(25)}U`])
    expect(() => parseId(bad)).toThrow("not a message ID");
});

test("sealed runs give the messages that Go put in", async () => {
  for (const { frame, hash, messages } of vectors.runs) {
    const run = await check(bytes(frame));
    expect(run.hashAt(run.through)).toEqual(bytes(hash));
    expect(run.messagesSince(0)).toEqual(
      messages.map((m: { payload: string }) => ({ ...m, payload: bytes(m.payload) })),
    );
  }
});

test("a later kind is hashed, erased and skipped as in Go", () => {
  const { records, first_erased, hash } = vectors.later_kind;
  for (const encoded of [records, first_erased]) {
    const run = new Run("club", 0, new Uint8Array(32), bytes(encoded));
    expect([run.hashAt(3), run.erase([1]).bytes]).toEqual([bytes(hash), bytes(first_erased)]);
    expect(run.messagesSince(0).map(({ seq }) => seq)).toEqual([2]);
  }
});

test("a map of another network is refused", async () => {
  await expect(NetworkMap.parse(vectors.map, device.key)).rejects.toMatchObject({ code: "incompatible" });
});

test("no change to a run's content or seal passes", async () => {
  const frame = decode(bytes(vectors.runs[0].frame));
  const { seal } = frame;
  if (!seal) throw new Error("the vector has no seal");
  for (const field of [frame.previous, frame.records, seal.signature, seal.proof]) {
    for (const [i, byte] of field.entries()) {
      field[i] = byte ^ 1;
      await expect(map.check(frame), `byte ${i}`).rejects.toThrow();
      field[i] = byte;
    }
  }
  const seals = [undefined, { ...seal, epoch: seal.epoch - 1 }, { ...seal, signer: seal.signer + 1 }];
  for (const change of [{ channel: "other" }, { after: 1n }, ...seals.map((other) => ({ seal: other }))]) {
    await expect(map.check({ ...frame, ...change })).rejects.toThrow();
  }
  await map.check(frame);
});

// The decoder forgives some changes to a tag or a length, which leave every field as it was.
test("a frame with any one bit flipped is refused, or decodes to the same run", async () => {
  for (const vector of vectors.runs) {
    const frame = bytes(vector.frame);
    const original = decode(frame);
    for (let bit = 0; bit < 8 * frame.length; bit++) {
      const flipped = frame.map((byte, i) => (i === bit >> 3 ? byte ^ (1 << (bit % 8)) : byte));
      if (await check(flipped).catch(() => undefined)) expect(decode(flipped), `bit ${bit}`).toEqual(original);
    }
  }
});

test("fuzz: a garbled frame is refused, or gives the original messages", async () => {
  const random = seeded(1);
  const pick = (below: number) => Math.floor(random() * below);
  const original = bytes(vectors.runs[0].frame);
  const messages = (await check(original)).messagesSince(0);
  for (let i = 0; i < 3000; i++) {
    const frame = original.slice(0, random() < 0.2 ? pick(original.length) : undefined);
    for (let edits = pick(4); edits >= 0; edits--) frame[pick(frame.length)] = pick(256);
    const run = await check(frame).catch(() => undefined);
    if (run) expect(run.messagesSince(0)).toEqual(messages);
  }
});
