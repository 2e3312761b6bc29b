import { readFileSync } from "node:fs";
import { decodeJwt } from "jose";
import { expect, test } from "vitest";
import { NetworkMap } from "../src/protocol/netmap.js";
import { PublicKey } from "../src/protocol/public-key.js";

function read(name: string): Promise<NetworkMap> {
  const file = new URL(`../../../internal/proto/netmap/testdata/${name}`, import.meta.url);
  const signed = readFileSync(file, "utf8").trim();
  return NetworkMap.parse(signed, new PublicKey(decodeJwt(signed).iss ?? ""));
}

test("maps of every format open, and one knows the map that it was made from", async () => {
  const [first, second] = await Promise.all([read("format-1.map"), read("format-2.map")]);
  expect(first.seats(0).map(({ name }) => name)).toEqual(["b1", "b4", "b3"]);
  expect([second.includes(first), second.includes(second), first.includes(second)]).toEqual([true, true, false]);
});
