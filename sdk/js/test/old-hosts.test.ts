import { base64url } from "jose";
import { beforeAll, expect, test } from "vitest";
import { Writer } from "../src/device/writer.js";
import { MemoryStorage, type Post } from "../src/index.js";
import { loadSha256, sha256 } from "../src/protocol/sha256.js";
import { sortable, under } from "../src/storage/storage.js";
import { OldHosts } from "../src/tabs/old-hosts.js";
import { utf8 } from "../src/util/bytes.js";

beforeAll(loadSha256);

const call = { channel: "club", writes: { name: "status", shared: false } };
/** Where 0.11.0 keeps the calls to that entry. */
const prefix = () => `tabs/${base64url.encode(sha256(utf8('["club",null,"status",null,0]')).subarray(0, 16))}/`;

test("a late write yields to a later one that a host of 0.11.0 has noted", async () => {
  const writer = new Writer(new MemoryStorage());
  await writer.write([{ put: `${prefix()}${sortable(2000)}tabs/subject`, value: new Uint8Array(1) }]);
  const hosts = new OldHosts(writer, Date.now);
  expect([await hosts.tookLater(call, 1999), await hosts.tookLater(call, 2000)]).toEqual([true, false]);
});

test.for([
  { post: { state: "saved" }, savedMs: 1e9, rows: 1 },
  { post: { state: "saved" }, savedMs: 0, rows: 0 },
  { post: { state: "failed", maybeSaved: true }, rows: 1 },
  { post: { state: "failed", maybeSaved: false }, rows: 0 },
])("a host of 0.11.0 finds $rows rows of a write that is $post, at $savedMs", async ({ post, savedMs, rows }) => {
  const [writer, calledAt] = [new Writer(new MemoryStorage()), Date.now()];
  const hosts = new OldHosts(writer, () => Date.now() - calledAt + 1e9);
  const saved = savedMs === undefined ? Promise.reject(new Error("failed")) : Promise.resolve({ time: savedMs });
  await hosts.note(call, [], calledAt, Promise.resolve({ ...post, saved } as Post));
  expect(await hosts.tookLater(call, 0)).toBe(false);
  expect(await writer.storage.last(under(prefix()), 9)).toHaveLength(rows);
});

// A known issue: see journal/bugs/tab-repeat-supersedes-newer-write.md.
test.fails("a late write does not yield to a later one that a host of 0.11.0 has noted, and that was never saved", async () => {
  const writer = new Writer(new MemoryStorage());
  // Such a host leaves the row of a write that is cancelled only under the next host, so the outbox is empty.
  await writer.write([{ put: `${prefix()}${sortable(2000)}tabs/cancelled`, value: new Uint8Array(1) }]);
  expect(await new OldHosts(writer, Date.now).tookLater(call, 1999)).toBe(false);
});
