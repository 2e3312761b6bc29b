import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import { formatId } from "../src/protocol/id.js";
import { Network } from "./support/network.js";

let network: Network;
beforeAll(async () => {
  network = await Network.start({ shards: 3 });
});
afterAll(() => network.stop());

const BEGAN = Date.UTC(2024, 0, 1);

function oldId(shard: number, ms: number, seq: number): string {
  const id = new DataView(new ArrayBuffer(16));
  id.setBigUint64(0, BigInt(BEGAN + ms) << 16n);
  id.setBigUint64(8, (BigInt(shard) << 52n) | BigInt(seq));
  return formatId(new Uint8Array(id.buffer));
}

test("history takes the IDs from before an import", async () => {
  const [shards, seqs] = [
    [0, 1, 2, 3, 4],
    [1, 2, 3],
  ];
  const lines = shards.flatMap((shard) =>
    seqs.map((seq) => {
      const time = new Date(BEGAN + seq * 10);
      return { id: oldId(shard, seq * 10, seq), channel: `room-${shard}`, seq, user: "ada", time, text: "post" };
    }),
  );
  const file = join(network.dir, "history.jsonl");
  await writeFile(file, [...lines, { end: true }].map((line) => JSON.stringify(line)).join("\n"));
  await network.command("import", file);
  const ada = await network.client("ada");
  for (const shard of shards) {
    const [channel, second, lost] = [`room-${shard}`, oldId(shard, 20, 2), oldId(shard, 15, 2)];
    const read = async (options: { after?: string; before?: string }) => {
      const { messages, reset } = await ada.history(channel, options);
      return [messages.map(({ seq }) => seq), reset !== undefined];
    };
    expect(await read({ after: second })).toEqual([[3], false]);
    expect(await read({ before: second })).toEqual([[1], false]);
    expect(await read({ after: lost })).toEqual([seqs, true]);
  }
});
