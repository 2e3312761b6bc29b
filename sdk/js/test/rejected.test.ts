import { readFile, rename } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { importPKCS8, SignJWT } from "jose";
import { afterAll, expect, test } from "vitest";
import { MemoryStorage } from "../src/index.js";
import { Network, run } from "./support/network.js";
import { program } from "./support/program.js";
import { listen, numbered, say } from "./support/talk.js";

const network = await Network.start();
afterAll(() => network.stop());

async function grant(user: string, identity: string, claims: object, alg = "EdDSA"): Promise<string> {
  const issuer = await importPKCS8(await readFile(join(network.dir, "issuer.pem"), "utf8"), "EdDSA");
  const everything = { prefixes: [""] };
  return new SignJWT({ identity, read: everything, post: everything, ...claims })
    .setProtectedHeader({ alg })
    .setSubject(user)
    .setIssuedAt()
    .setExpirationTime("1h")
    .sign(issuer);
}

const inSeconds = (seconds: number) => Math.floor(Date.now() / 1000) + seconds;

test("a backend whose clock is ahead, and that says Ed25519, gets its user in", async () => {
  const client = await network.client("ann", { grant: (key) => grant("ann", key, { nbf: inSeconds(3) }, "Ed25519") });
  await say(client, "early", ["hello"]);
  expect(client.status.warning).toBeUndefined();
});

test("a renewal that is turned down is explained, and asked for again", async () => {
  const backend = { claims: {}, calls: 0 };
  const client = await network.client("ben", {
    grant(key) {
      backend.calls++;
      return grant("ben", key, backend.claims);
    },
  });
  await say(client, "renewed", ["hello"]);
  backend.claims = { aud: "another network" };
  await client.refreshGrant();
  await expect.poll(() => client.status.warning).toContain("its aud names neither");
  const calls = backend.calls;
  await expect.poll(() => backend.calls).toBeGreaterThan(calls);
  await say(client, "renewed", ["the earlier grant still holds"]);
  client.disconnect();
  client.connect();
  await say(client, "renewed", ["on a new link too"]);
});

test("a backend that repeats the grant which was turned down is still asked again", async () => {
  let [calls, cached] = [0, ""];
  const client = await network.client("bea", {
    grant(key) {
      calls++;
      return cached || grant("bea", key, {});
    },
  });
  await say(client, "cached", ["hello"]);
  cached = await grant("bea", client.identity, { aud: "another network" });
  await client.refreshGrant();
  const before = calls;
  await expect.poll(() => calls, { timeout: 10_000 }).toBeGreaterThan(before + 1);
});

test("two devices on one key are told so", async () => {
  const storages = [new MemoryStorage(), new MemoryStorage()] as const;
  const first = await network.client("cat", { storage: storages[0] });
  await say(first, "twins", ["hello"]);
  await storages[1].write(
    (await storages[0].last({ from: "", to: "\x7f" }, 100)).map(([put, value]) => ({ put, value })),
  );
  const second = await network.client("cat", { storage: storages[1] });
  await expect.poll(() => first.status.warning ?? second.status.warning ?? "").toContain("the same key");
  await Promise.all([first.close(), second.close()]);
});

test("a grant for direct messages covers the channels that name its user", async () => {
  const direct = { read: { members: ["dm/"] }, post: { members: ["dm/"] } };
  const member = (user: string) => network.client(user, { grant: (key) => grant(user, key, direct) });
  const [dan, eve, sly] = await Promise.all([member("dan"), member("eve"), member("dan/eve")]);
  const heard = listen(eve, "dm/dan/eve", { start: "beginning" });
  await say(dan, "dm/dan/eve", ["hello"]);
  await expect.poll(() => heard.texts).toEqual(["hello"]);
  await expect(sly.history("dm/dan/eve")).rejects.toMatchObject({ code: "denied" });
  await expect(say(dan, "dm/eve/fay", ["no"])).rejects.toMatchObject({ code: "denied" });
});

test("nobody whom the backend renews loses anything when an issuer is dropped", async () => {
  const [current, next] = [join(network.dir, "issuer.pem"), join(network.dir, "next.pem")];
  const keyOf = async (file: string) => `--issuer=${(await run(program, ["key", file])).stdout.trim()}`;
  const [oldKey, newKey] = [await keyOf(current), await keyOf(next)];
  await network.command("network", "set", oldKey, newKey);
  const members = await Promise.all(
    numbered("user", 6).map(async (user, i) => {
      const client = await network.client(user, {
        grant: (key) => sleep(i * 300).then(() => network.grant(user, key)),
      });
      const heard = listen(client, user);
      await heard.ready;
      return { user, client, heard };
    }),
  );
  await rename(next, current);
  const texts = numbered("post", 60);
  const talking = members.map(async ({ user, client }) => {
    const saved = [];
    for (const text of texts) saved.push((await client.send(user, text)).saved, await sleep(60));
    await Promise.all(saved);
  });
  await Promise.all([network.command("network", "set", newKey), ...talking]);
  for (const { heard } of members) await expect.poll(() => heard.texts).toEqual(texts);
});
