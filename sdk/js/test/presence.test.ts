import { afterAll, beforeAll, expect, test } from "vitest";
import { Network } from "./support/network.js";

let network: Network;
beforeAll(async () => {
  network = await Network.start();
});
afterAll(() => network.stop());

test("a backend learns who is online, and an idle client answers its hail", async () => {
  const grant = (identity: string) => network.grant("backend", identity, { claims: { presence: true } });
  const [backend, ada] = [await network.client("backend", { grant }), await network.client("ada")];
  const expected = [
    { user: "ada", online: true, devices: [ada.identity] },
    { user: "nobody", online: false, devices: [] },
  ];
  await expect.poll(() => backend.presence(["ada", "nobody"])).toEqual(expected);
  // An idle client is silent for over 8 s at a time, and counts without an answer for 6.
  for (const end = Date.now() + 12_000; Date.now() < end; await new Promise((done) => setTimeout(done, 500))) {
    expect((await backend.presence(["ada"]))[0]?.online).not.toBe(false);
  }
  await expect(ada.presence(["backend"])).rejects.toMatchObject({ code: "denied" });
  for (const users of [[""], Array(1001).fill("ada"), "ada"]) {
    await expect(backend.presence(users as string[])).rejects.toMatchObject({ code: "invalid" });
  }
  await ada.close();
  await expect.poll(async () => (await backend.presence(["ada"]))[0]?.online).toBe(false);
  await backend.close();
});
