import { afterAll, expect, test } from "vitest";
import { Network } from "./support/network.js";
import { listen, say } from "./support/talk.js";

const network = await Network.start();
afterAll(() => network.stop());

/** A client whose backend allows what begins with `backend.prefix`. */
async function member(user: string) {
  const backend = { prefix: "open/", up: true, calls: 0 };
  const grant = (identity: string) => {
    backend.calls++;
    if (!backend.up) throw new Error("the backend is down");
    return network.grant(user, identity, { prefix: backend.prefix });
  };
  const client = await network.client(user, { grant });
  await say(client, "open/lobby", ["hello"]);
  return { backend, client };
}

test("what the backend has allowed is not lost to a refresh that failed", async () => {
  const { backend, client } = await member("ann");
  client.disconnect();
  Object.assign(backend, { prefix: "", up: false });
  await expect(client.refreshGrant()).rejects.toThrow("the backend is down");
  const post = await client.send("club", "admitted");
  const heard = listen(client, "club", { start: "beginning" });
  const callsBefore = backend.calls;
  client.connect();
  await expect.poll(() => backend.calls > callsBefore + 1 || post.state === "failed").toBe(true);
  expect(client.outbox).toEqual([post]);
  const page = client.history("club");
  backend.up = true;
  await Promise.all([post.saved, page]);
  await expect.poll(() => heard.texts).toEqual(["admitted"]);
});

test("one call of the backend settles any number of denials", async () => {
  const { backend, client } = await member("ben");
  const callsBefore = backend.calls;
  const posts = Promise.all(Array.from({ length: 200 }, (_, i) => client.send(`closed/${i % 5}`, "no")));
  const heard = listen(client, "closed/0");
  await expect(client.history("closed/1")).rejects.toMatchObject({ code: "denied" });
  for (const post of await posts) await expect(post.saved).rejects.toMatchObject({ code: "denied" });
  await expect(heard.ready).rejects.toMatchObject({ code: "denied" });
  expect(backend.calls).toBe(callsBefore + 1);
});
