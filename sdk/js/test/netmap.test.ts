import { generateKeyPairSync, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { decodeJwt } from "jose";
import { expect, test, vi } from "vitest";
import { Facts } from "../src/protocol/facts.js";
import { NetworkMap } from "../src/protocol/netmap.js";
import { PublicKey } from "../src/protocol/public-key.js";
import { retentionsIn } from "../src/protocol/retentions.js";

interface Merge {
  One: string;
  Other: string;
  Merged: string;
  Map: { bridges: { name: string; key: string; web?: string }[]; shards: { seats: string[]; epoch: number }[] };
}

const fixture = (path: string) =>
  readFileSync(new URL(`../../../internal/proto/${path}`, import.meta.url), "utf8").trim();
const networkOf = (signed: string) => new PublicKey(signed.split(" ")[2] ?? decodeJwt(signed).iss ?? "");
const parse = (signed: string) => NetworkMap.parse(signed, networkOf(signed));
const read = (format: number) => parse(fixture(`netmap/testdata/format-${format}.map`));
const merges: Merge[] = JSON.parse(fixture("netmap/testdata/merges.json"));

test("maps of every format open, and one knows the map that it was made from", async () => {
  const [first, second, third] = await Promise.all([read(1), read(2), read(3)]);
  expect(first.seats(0).map(({ name }) => name)).toEqual(["b1", "b4", "b3"]);
  expect((await second.receive(first.signed)).map).toBe(second);
  expect((await first.receive(second.signed)).map.digest).toBe(second.digest);
  expect(third.seats(0).map(({ url }) => url)).toContain("wss://b0.example");
});

test("a map of format 4 gives the gateways' credential, and not the revoked one", async () => {
  expect((await read(4)).credentials.map(({ web }) => web)).toEqual(["wss://chat.example"]);
});

test("a retention is the network's or a prefix's, and of rival facts the longer counts", async () => {
  expect([(await read(3)).retentionMs("club"), (await read(4)).retentionMs("club")]).toEqual([60_000, Infinity]);
  const lines = [
    'retention/prefix/dm%2F 0 2 a {"name":"dm/","prefix":true,"seconds":10}',
    'retention/prefix/dm%2F 0 2 b {"name":"dm/","prefix":true,"seconds":20}',
    'retention/channel/lifted 0 2 c {"name":"lifted","seconds":10}',
    "retention/channel/lifted 0 2 d null",
  ].map((line, i) => `${line} ${String(i).repeat(86)}`);
  expect(retentionsIn(Facts.split(lines) ?? new Facts())).toEqual([{ name: "dm/", prefix: true, seconds: 20 }]);
});

test.each(merges)("two maps come to what they do in a bridge: %#", async ({ One, Other, Merged, Map: want }) => {
  let [reader, writer] = await Promise.all([parse(One), parse(Other)]);
  // It begins with news that has no facts, so the two must find out what each lacks.
  let text = writer.signed.split("\n")[0]?.replace("shardline-map", "shardline-news");
  for (let texts = 1; text; texts++) {
    const { map, reply } = await reader.receive(text);
    [reader, writer, text] = [writer, map, reply];
    expect(texts).toBeLessThanOrEqual(4);
  }
  const merged = Merged.startsWith("shardline-") ? Merged : (await parse(Merged)).signed;
  expect([reader.signed, writer.signed]).toEqual([merged, merged]);
  for (const channel of "abcdefgh") {
    const { seats = [], epoch } = want.shards[reader.home(channel)] ?? {};
    const reachable = seats.flatMap((seat) => want.bridges.filter(({ name, web }) => name === seat && web));
    expect(reader.epochOf(channel)).toBe(epoch);
    expect(reader.seats(reader.home(channel)).map(({ name, key, url }) => [name, key.text, url])).toEqual(
      reachable.map(({ name, key, web }) => [name, key, web]),
    );
  }
});

test("a whole map costs one signature check, and none when it is read from the device's storage", async () => {
  const { map: signed } = JSON.parse(fixture("chain/testdata/vectors.json"));
  const network = networkOf(signed);
  const verify = vi.spyOn(network, "verify");
  const map = await NetworkMap.parse(signed, network);
  expect((await NetworkMap.restore(map.signed, network)).signed).toBe(signed);
  expect(verify).toHaveBeenCalledTimes(1);
  await expect(NetworkMap.restore(signed.replace("true", "null"), network)).rejects.toThrow("not signed");
});

test("a fact that the network's key has not signed is refused", async () => {
  const map = await read(3);
  const forged = map.signed.replace("shardline-map", "shardline-news").replace("b0.example", "evil.example");
  const base = await parse(map.signed.split("\n")[1] ?? "");
  await expect(base.receive(forged)).rejects.toMatchObject({ code: "incompatible" });
});

test("a fact cannot be passed off as a map of an earlier format", async () => {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const network = new PublicKey(publicKey.export({ format: "jwk" }).x ?? "");
  const token = (body: string) => `${body}.${sign(null, Buffer.from(body), privateKey).toString("base64url")}`;
  const claims = fixture("netmap/testdata/format-2.map").split(".")[1];
  await NetworkMap.parse(token(`header.${claims}`), network);
  const disguised = token(`shardline fact\0name 0 2 - ".${claims}."`).replace(/\.(?=[\w-]+$)/, "x");
  await expect(NetworkMap.parse(disguised, network)).rejects.toThrow("not signed");
});

test("a sweep voids the earlier facts on channels, in whichever order the maps meet", async () => {
  const [before = "", after = ""] = fixture("netmap/testdata/swept.maps").split("\n\n");
  const [old, swept] = await Promise.all([parse(before), parse(after)]);
  expect((await old.receive(after)).map.signed).toBe(after);
  expect((await swept.receive(before)).map).toBe(swept);
});
