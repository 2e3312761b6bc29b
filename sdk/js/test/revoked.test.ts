import { afterAll, expect, test } from "vitest";
import type { WatchEvent } from "../src/index.js";
import { Network } from "./support/network.js";
import { listen, say } from "./support/talk.js";

const network = await Network.start();
afterAll(() => network.stop());

test("a user who is banned in a channel loses that one, and is back with a new grant", async () => {
  const backend = { prefix: "" };
  const client = await network.client("ann", { grant: (key) => network.grant("ann", key, backend) });
  const [club, lobby] = [listen(client, "club"), listen(client, "lobby")];
  await Promise.all([club.ready, lobby.ready]);
  backend.prefix = "lobby";
  await network.command("revoke", "ann", "--channel=club");
  await say(await network.client("ben"), "club", ["private"]);
  await expect(say(client, "club", ["no"])).rejects.toMatchObject({ code: "denied" });
  await say(client, "lobby", ["still here"]);
  await expect.poll(() => lobby.texts).toEqual(["still here"]);
  expect(club.texts).toEqual([]);
  backend.prefix = "";
  await say(client, "club", ["back"]);
  expect(await network.texts("club")).toEqual(["private", "back"]);
});

test("a banned user is shut out, and told why", async () => {
  let token: string | undefined;
  const client = await network.client("cat", { grant: async (key) => (token ??= await network.grant("cat", key)) });
  await say(client, "square", ["hello"]);
  await network.command("revoke", "cat");
  await client.send("square", "spam");
  await expect.poll(() => client.status.error?.message).toContain("revoked");
  expect(await network.texts("square")).toEqual(["hello"]);
});

test.each([
  { user: "dan", from: "one channel", flags: ["--channel=den"], backend: "fails" },
  { user: "eve", from: "all channels", flags: [], backend: "fails" },
  { user: "fay", from: "all channels", flags: [], backend: "repeats the revoked grant" },
])("the post of a user who is banned from $from is denied while the backend $backend", async (ban) => {
  let last = "";
  let banned = false;
  async function grant(key: string) {
    if (!banned) last = await network.grant(ban.user, key);
    else if (ban.backend === "fails") throw new Error("403");
    return last;
  }
  const client = await network.client(ban.user, { grant });
  await say(client, "den", [`${ban.user} before`]);
  banned = true;
  await network.command("revoke", ban.user, ...ban.flags);
  const post = await client.send("den", `${ban.user} banned`);
  await expect.poll(() => post.state, { timeout: 13_000 }).toBe("failed");
  expect(post.error?.code).toBe("denied");
  banned = false;
  await say(client, "den", [`${ban.user} back`]);
  const texts = (await network.texts("den")).filter((text) => text.startsWith(ban.user));
  expect(texts).toEqual([`${ban.user} before`, `${ban.user} back`]);
});

test.each([
  { user: "joe", from: "one channel", flags: ["--channel=den"] },
  { user: "kim", from: "all channels", flags: [] },
])("the watch and the history of a user who is banned from $from are denied", async ({ user, flags }) => {
  let banned = false;
  const grant = (key: string) => (banned ? Promise.reject(new Error("403")) : network.grant(user, key));
  const client = await network.client(user, { grant });
  const events: WatchEvent[] = [];
  await client.watch("den", (event) => void events.push(event)).ready;
  banned = true;
  await network.command("revoke", user, ...flags);
  await expect
    .poll(() => events.at(-1), { timeout: 13_000 })
    .toMatchObject({ kind: "ended", error: { code: "denied" } });
  await expect(client.history("den")).rejects.toMatchObject({ code: "denied" });
  banned = false;
  await Promise.all([client.watch("den", () => {}).ready, client.history("den")]);
});

test.each([
  { user: "jo", backend: "fails" },
  { user: "kit", backend: "repeats the revoked grant" },
])("the watch of a user who is banned from all channels ends while the backend $backend", async ({ user, backend }) => {
  let last = "";
  let banned = false;
  async function grant(key: string) {
    if (!banned) last = await network.grant(user, key);
    else if (backend === "fails") throw new Error("403");
    return last;
  }
  const client = await network.client(user, { grant });
  const told: string[] = [];
  const watch = client.watch("nook", (event) => told.push(event.kind === "ended" ? event.error.code : event.kind));
  await watch.ready;
  await network.command("revoke", user);
  await say(client, "hall", ["the backend still grants"]);
  expect(told).not.toContain("denied");
  banned = true;
  await network.command("revoke", user);
  await expect.poll(() => told.at(-1), { timeout: 13_000 }).toBe("denied");
  banned = false;
  watch.add("nook");
  await expect.poll(() => told.at(-1)).toBe("head");
});

// The fast clocks come last, since the bridges remember them.
test.each([
  { user: "gus", ahead: -2, flags: [] },
  { user: "hal", ahead: 60, flags: ["--channel=hal"] },
  { user: "ivy", ahead: 240, flags: [] },
])("revoke $flags costs nothing if the backend goes on granting, $ahead s ahead", async ({ user, ahead, flags }) => {
  const backend = { ahead: Math.min(ahead, 0) };
  const client = await network.client(user, { grant: (key) => network.grant(user, key, backend) });
  const heard = listen(client, user);
  await heard.ready;
  backend.ahead = ahead;
  await network.command("revoke", user, ...flags);
  await say(client, user, ["one", "two"]);
  await expect.poll(() => heard.texts).toEqual(["one", "two"]);
});
