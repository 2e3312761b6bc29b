import { expect, test } from "vitest";
import { Model } from "./model/model.js";
import { sleep, until } from "./support/one-fault.js";
import { listen } from "./support/talk.js";

/** A phone whose backend signs the same grant throughout a second, which is void if a ban fell in that second. */
async function phone(model: Model) {
  const second = () => Math.floor(model.networkMs / 1000);
  const backend = { voidThrough: -1, signedIn: -1, token: "", stuck: false, unique: false };
  function grant() {
    if (backend.unique) backend.token = model.grant();
    if (!backend.stuck && backend.signedIn !== second()) [backend.signedIn, backend.token] = [second(), model.grant()];
    if (backend.signedIn <= backend.voidThrough) model.ban();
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
    Object.assign(backend, { unique: true, voidThrough: Infinity });
    const post = await client.send("club", "banned");
    await sleep(5000);
    expect(post).toMatchObject({ state: "failed", error: { code: "denied" } });
  }));

test("expected to fail, see journal/bugs/last-ts-repeated-revoke-drops-posts.md: revocations in a row cost posts", () =>
  Model.play({ rttMs: 20 }, async (model) => {
    const { backend, client, banEarlyInASecond } = await phone(model);
    await banEarlyInASecond();
    backend.voidThrough += 3;
    const post = await client.send("club", "between revocations");
    await until(() => client.outbox.length === 0);
    expect(post.state, "the bug has not shown").toBe("failed");
  }));
