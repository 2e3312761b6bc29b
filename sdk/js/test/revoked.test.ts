import { afterAll, expect, test } from "vitest";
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

// A known issue: see journal/bugs/K17.md.
test.fails("a banned user's post is denied though its backend fails", async () => {
  let banned = false;
  const grant = (key: string) => (banned ? Promise.reject(new Error("403")) : network.grant("dan", key));
  const client = await network.client("dan", { grant });
  await say(client, "den", ["hello"]);
  banned = true;
  await network.command("revoke", "dan", "--channel=den");
  const outcome = say(client, "den", ["no"]).catch((error: unknown) => error);
  const waited = new Promise((resolve) => setTimeout(resolve, 3000, "still waiting"));
  expect(await Promise.race([outcome, waited])).toMatchObject({ code: "denied" });
});
