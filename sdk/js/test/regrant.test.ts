import { expect, test } from "vitest";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen } from "./support/talk.js";

/** A phone whose backend signs the same grant throughout a second, which is void if a ban fell in that second. */
async function phone(model: Model) {
  const second = () => Math.floor(model.networkMs / 1000);
  const backend = { voidThrough: -1, signedIn: -1, token: "", stuck: false, unique: false, secondsBehind: 0 };
  function grant() {
    const date = backend.stuck ? backend.signedIn : second() - backend.secondsBehind;
    if (backend.unique || backend.signedIn !== date)
      [backend.signedIn, backend.token] = [date, model.grant(3600, date)];
    if (backend.signedIn <= backend.voidThrough) model.ban(backend.voidThrough * 1000);
    return backend.token;
  }
  const client = await model.client("phone", { grant });
  const heard = listen(client, "club");
  await heard.ready;
  async function banEarlyInASecond() {
    await sleep(3010 - (model.networkMs % 1000));
    backend.voidThrough = second();
    model.ban();
  }
  return { backend, client, heard, banEarlyInASecond };
}

test("revocations cost no post and no subscription if the backend goes on granting", () =>
  Model.play({ rttMs: 20 }, async (model) => {
    const { client, heard, banEarlyInASecond } = await phone(model);
    for (let round = 1; round <= 3; round++) {
      await banEarlyInASecond();
      const posts = [];
      for (let i = 0; i < 20; i++) {
        posts.push(await client.send("club", `${round} ${i}`));
        await sleep(100);
      }
      await until(() => client.outbox.length === 0);
      expect(posts.filter(({ state }) => state === "failed")).toEqual([]);
      await until(() => heard.texts.length === 20 * round);
    }
  }));

test("a backend that stays with a grant of the revocation's second has said no", () =>
  Model.play({ rttMs: 20 }, async (model) => {
    const { backend, client, banEarlyInASecond } = await phone(model);
    await banEarlyInASecond();
    await sleep(600);
    backend.stuck = true;
    const post = await client.send("club", "banned");
    await sleep(3000);
    expect(post).toMatchObject({ state: "failed", error: { code: "denied" } });
  }));

test("a backend whose grants all differ, and are all void, has said no", () =>
  Model.play({ rttMs: 20 }, async (model) => {
    const { backend, client, banEarlyInASecond } = await phone(model);
    await banEarlyInASecond();
    Object.assign(backend, { unique: true, stuck: true });
    const post = await client.send("club", "banned");
    await sleep(5000);
    expect(post).toMatchObject({ state: "failed", error: { code: "denied" } });
  }));

test("revocations in a row cost no post and no subscription", () =>
  Model.play({ rttMs: 20 }, async (model) => {
    const { backend, client, heard } = await phone(model);
    const posts = [];
    for (let i = 0; i < 12; i++) {
      backend.voidThrough = Math.floor(model.networkMs / 1000);
      model.ban();
      posts.push(await client.send("club", `after revocation ${i}`));
      await sleep(500 + 100 * i);
    }
    await until(() => client.outbox.length === 0);
    expect(posts.filter(({ state }) => state === "failed")).toEqual([]);
    await until(() => heard.texts.length === posts.length);
  }));

test.each([3, 60])("a post waits for a backend whose clock is %d s behind the revocation", (secondsBehind) =>
  Model.play({ rttMs: 20 }, async (model) => {
    const { backend, client, heard, banEarlyInASecond } = await phone(model);
    backend.secondsBehind = secondsBehind;
    await client.refreshGrant();
    await banEarlyInASecond();
    const post = await client.send("club", "in the end");
    await sleep(secondsBehind * 1000 + 5000);
    expect(post.state).toBe("saved");
    expect(heard.texts).toEqual(["in the end"]);
  }),
);
