import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, describe, expect, test } from "vitest";
import { type Client, MemoryStorage, type Progress } from "../src/index.js";
import type { Change } from "../src/storage/storage.js";
import { Deferred } from "../src/util/deferred.js";
import { Network } from "./support/network.js";
import { listen, numbered, say, textOf } from "./support/talk.js";

const network = await Network.start();
afterAll(() => network.stop());
await network.liftLimits();
const writer = await network.client("writer");
const padded = (texts: string[]) => texts.map((text) => text.padEnd(1000));

test("a client subscribes to 2,000 channels over several calls, and to no more", async () => {
  const client = await network.client("joiner");
  const channels = numbered("crowded", 2000);
  const heard: ReturnType<typeof listen>[] = [];
  for (const end of [700, 1400, 2000]) {
    heard.push(...channels.slice(heard.length, end).map((channel) => listen(client, channel)));
    await Promise.all(heard.map(({ ready }) => ready));
  }
  expect(() => listen(client, "one more")).toThrow(expect.objectContaining({ code: "invalid" }));
  heard.shift()?.close();
  heard.push(listen(client, "one more"));
  await heard.at(-1)?.ready;
  const joined = [...channels.slice(1), "one more"];
  await Promise.all(joined.map((channel) => say(writer, channel, [channel])));
  await expect.poll(() => heard.map(({ texts }) => texts.join())).toEqual(joined);
  await client.close();
});

describe("sending", () => {
  test("posts reach a subscriber and a Go peer once, in order", async () => {
    const channel = "\ufeffcafé ☕";
    const heard = listen(await network.client("reader"), channel);
    await heard.ready;
    const texts = numbered("post", 300);
    const receipts = await say(writer, channel, texts);
    expect(receipts.map(({ seq }) => seq)).toEqual(texts.map((_, i) => i + 1));
    expect(receipts.every(({ savedBy }) => savedBy.length >= 2)).toBe(true);
    await expect.poll(() => heard.texts).toEqual(texts);
    expect(await network.texts(channel)).toEqual(texts);
    const [newest] = (await writer.history(channel, { limit: 1 })).messages;
    expect(receipts.at(-1)).toMatchObject({ seq: newest?.seq, epoch: newest?.epoch, time: newest?.time });
  });

  test("a send key gives the first receipt again, and refuses another payload", async () => {
    const send = async (text: string) => (await writer.send("keys", text, { key: "k" })).saved;
    expect((await send("one")).id).toBe((await send("one")).id);
    const [reused, next] = [send("two"), say(writer, "keys", ["three"])];
    await expect(reused).rejects.toMatchObject({ code: "key_reused" });
    await next;
    expect(await network.texts("keys")).toEqual(["one", "three"]);
  });

  test("input past a limit is refused at once", async () => {
    await say(writer, "limits", [new Uint8Array(128 << 10), ""]);
    await expect(writer.send("limits", new Uint8Array((128 << 10) + 1))).rejects.toMatchObject({ code: "too_large" });
    for (const channel of ["", "x".repeat(129), "\ud800"]) {
      await expect(writer.send(channel, "text")).rejects.toMatchObject({ code: "invalid" });
    }
    await expect(writer.history("limits", { limit: -1 })).rejects.toMatchObject({ code: "invalid" });
    await expect(network.client("u", { network: "no key" })).rejects.toThrow("not a public key");
    await expect(network.client("u", { bridges: ["127.0.0.1:1"] })).rejects.toThrow("not a ws://");
  });

  test("a caller without a type checker is told its mistakes", async () => {
    const mistakes: Record<string, () => unknown> = {
      "the payload": () => writer.send("typos", { text: "hello" } as never),
      "the channel name": () => writer.send(7 as never, "hello"),
      start: () => listen(writer, "typos", { start: "start" as never }),
      from: () => writer.history("typos", { from: "desc" as never }),
      "after and before": () => writer.history("typos", { after: Date.now() as never }),
      bridges: () => network.client("u", { bridges: network.urls[0] as never }),
      storage: () => network.client("u", { storage: Promise.resolve(new MemoryStorage()) as never }),
    };
    for (const [what, mistake] of Object.entries(mistakes)) {
      await expect(Promise.resolve().then(mistake)).rejects.toThrow(`${what} must be`);
    }
    expect(await network.texts("typos")).toEqual([]);
  });
});

describe("the outbox", () => {
  test("posts written offline outlast the client", async () => {
    const storage = new MemoryStorage();
    const first = await network.client("traveller", { storage });
    first.disconnect();
    const posts = await Promise.all(numbered("offline", 5).map((text) => first.send("travel", text)));
    expect([first.status.state, ...posts.map(({ state }) => state)]).toEqual(["offline", ...posts.map(() => "queued")]);
    await first.close();
    const second = await network.client("traveller", { storage });
    expect(second.identity).toBe(first.identity);
    await Promise.all(second.outbox.map(({ saved }) => saved));
    expect(await network.texts("travel")).toEqual(numbered("offline", 5));
  });

  test("the outbox takes 10,000 unsettled posts and no more, and its channels take turns", async () => {
    const client = await network.client("hoarder");
    client.disconnect();
    const channels = numbered("hoard", 9);
    const texts = numbered("m", 1111);
    const hoards = await Promise.all(channels.map((to) => Promise.all(texts.map((text) => client.send(to, text)))));
    const last = await client.send("chat", "hello", { key: "k" });
    await expect(client.send("chat", "one too many")).rejects.toMatchObject({ code: "outbox_full" });
    expect(await client.send("chat", "hello", { key: "k" })).toBe(last);
    client.connect();
    await last.saved;
    expect(client.outbox.length).toBeGreaterThan(9000);
    await Promise.all(hoards.flat().map(({ saved }) => saved));
    await say(client, "chat", ["room again"]);
    for (const channel of channels) expect(await network.texts(channel)).toEqual(texts);
    expect(await network.texts("chat")).toEqual(["hello", "room again"]);
  });

  test("the outbox takes 64 MiB and no more", async () => {
    const client = await network.client("packrat");
    client.disconnect();
    await Promise.all(Array.from({ length: 512 }, () => client.send("heavy", new Uint8Array(128 << 10))));
    await expect(client.send("heavy", "x")).rejects.toMatchObject({ code: "outbox_full" });
  });
});

describe("history", () => {
  test("history pages backward and forward, by ID and by time", async () => {
    const texts = numbered("old", 120);
    const receipts = await say(writer, "paged", texts);
    const backward: string[] = [];
    for (let before: string | undefined, more = true; more; ) {
      const page = await writer.history("paged", { before });
      backward.unshift(...page.messages.map(textOf));
      [before, more] = [page.messages[0]?.id, page.more];
    }
    expect(backward).toEqual(texts);
    const forward = await writer.history("paged", { after: receipts[9]?.id, from: "oldest", limit: 3 });
    expect(forward.messages.map(textOf)).toEqual(texts.slice(10, 13));
    const time = new Date(forward.messages[0]?.time ?? 0);
    const [early, late] = [
      await writer.history("paged", { before: time, limit: 200 }),
      await writer.history("paged", { after: time, limit: 200 }),
    ];
    expect([...early.messages, ...late.messages].map(textOf)).toEqual(texts);
    const heads = (await writer.history(["paged", "silent"], { limit: 0 })).map(({ head }) => head);
    expect(heads).toEqual([{ seq: 120, id: receipts.at(-1)?.id }, { seq: 0 }]);
  });
});

describe("subscribing", () => {
  test("a subscription starts where it is told", async () => {
    const receipts = await say(writer, "starts", numbered("m", 10));
    const starts = [{}, { start: "beginning" }, { start: { last: 3 } }, { after: receipts[1] }] as const;
    const heard = await Promise.all(
      starts.map(async (options) => listen(await network.client("reader"), "starts", options)),
    );
    await Promise.all(heard.map(({ ready }) => ready));
    await say(writer, "starts", ["m 10"]);
    await expect
      .poll(() => heard.map(({ texts }) => texts))
      .toEqual([10, 0, 7, 2].map((first) => numbered("m", 11 - first, first)));
  });

  test("a new client resumes from the stored cursor, and catches up into live talk", async () => {
    const storage = new MemoryStorage();
    const first = await network.client("phone", { storage, keep: 100 });
    await listen(first, "resume").ready;
    await first.close();
    const texts = padded(numbered("m", 6000));
    await say(writer, "resume", texts.slice(0, 5000));
    const second = await network.client("phone", { storage, keep: 100 });
    const reports: Progress[] = [];
    second.on("progress", (progress) => reports.push(progress));
    const heard = listen(second, "resume");
    await say(writer, "resume", texts.slice(5000));
    await expect.poll(() => heard.texts.length).toBe(texts.length);
    expect(heard.texts).toEqual(texts);
    expect(heard.others).toEqual([{ kind: "caught-up" }]);
    expect(reports.at(-1)?.done).toBeGreaterThanOrEqual(5000);
    expect(reports.at(-1)?.done).toBe(reports.at(-1)?.total);
    const kept = (await second.stored("resume", Infinity)).map(textOf);
    expect(kept).toEqual(texts.slice(-kept.length));
    expect(kept.length).toSatisfy((count: number) => count >= 100 && count < 500);
  });

  test("a stuck handler holds up only its own channel, and loses nothing", async () => {
    const texts = padded(numbered("m", 3000));
    await Promise.all([say(writer, "stuck", texts), say(writer, "free", texts)]);
    const reader = await network.client("reader");
    const unstuck = new Deferred<void>();
    const slow: string[] = [];
    reader.subscribe(
      "stuck",
      async (event) => {
        await unstuck.promise;
        if (event.kind === "messages") slow.push(...event.messages.map(textOf));
      },
      { start: "beginning" },
    );
    const heard = listen(reader, "free", { start: "beginning" });
    await expect.poll(() => heard.texts.length).toBe(texts.length);
    unstuck.resolve();
    await expect.poll(() => slow.length).toBe(texts.length);
    expect([slow, heard.texts]).toEqual([texts, texts]);
  });

  test("a handler that throws ends its subscription, and the cursor stays before the message", async () => {
    const reader = await network.client("reader");
    const ended = new Deferred<Error>();
    await reader.subscribe("throws", (event) => {
      if (event.kind === "ended") ended.resolve(event.error);
      if (event.kind === "messages") throw new Error("the app failed");
    }).ready;
    await say(writer, "throws", ["again"]);
    expect((await ended.promise).message).toBe("the app failed");
    const heard = listen(reader, "throws");
    await expect.poll(() => heard.texts).toEqual(["again"]);
  });
});

test("subscribing again while the last handler runs repeats nothing", async () => {
  const reader = await network.client("reader");
  const [entered, released] = [new Deferred<void>(), new Deferred<void>()];
  const first = reader.subscribe("again", (event) => {
    if (event.kind !== "messages") return;
    entered.resolve();
    return released.promise;
  });
  await first.ready;
  await Promise.all([say(writer, "again", ["first"]), entered.promise]);
  first.close();
  const heard = listen(reader, "again");
  await say(writer, "again", ["second"]);
  released.resolve();
  await expect.poll(() => heard.texts).toEqual(["second"]);
});

test("a write that fails leaves no gap in the stored messages", async () => {
  let failure: Deferred<void> | undefined;
  const storage = new (class extends MemoryStorage {
    override async write(changes: readonly Change[]): Promise<void> {
      const held = failure;
      failure = undefined;
      await held?.promise;
      return super.write(changes);
    }
  })();
  const reader = await network.client("reader", { storage });
  const heard = listen(reader, "quota");
  await heard.ready;
  const full = new Deferred<void>();
  for (const text of ["one", "two", "three"]) {
    if (text === "two") failure = full;
    await say(writer, "quota", [text]);
    await expect.poll(() => heard.texts.at(-1)).toBe(text);
  }
  full.reject(new Error("the quota is used up"));
  await expect.poll(() => heard.others.at(-1)?.kind).toBe("ended");
  const again = listen(reader, "quota");
  await say(writer, "quota", ["four"]);
  await expect.poll(() => again.texts.at(-1)).toBe("four");
  expect((await reader.stored("quota")).map(textOf)).toEqual(["one", "two", "three", "four"]);
});

test("a closed client writes nothing more", async () => {
  const late: string[] = [];
  const storage = new (class extends MemoryStorage {
    closed = false;
    override async get(key: string) {
      await sleep(5);
      return super.get(key);
    }
    override async write(changes: readonly Change[]): Promise<void> {
      if (this.closed) late.push(JSON.stringify(changes).slice(0, 80));
      return super.write(changes);
    }
    override async close() {
      this.closed = true;
    }
  })();
  const client = await network.client("brief", { storage });
  client.subscribe("late", () => {}, { after: { seq: 1, epoch: 0, time: 1 } });
  await client.close();
  await sleep(200);
  expect(late).toEqual([]);
});

test("a subscription that is closed at once leaves the stored cursor alone", async () => {
  const reader = await network.client("reader");
  const heard = listen(reader, "fickle");
  await heard.ready;
  await say(writer, "fickle", ["kept"]);
  await expect.poll(() => heard.texts).toEqual(["kept"]);
  heard.close();
  listen(reader, "fickle", { after: { seq: 0, epoch: 0 } }).close();
  await listen(reader, "fickle").ready;
  expect((await reader.stored("fickle")).map(textOf)).toEqual(["kept"]);
});

describe("access", () => {
  const failure = (client: Client) => expect.poll(() => client.status.error?.message);

  test("a grant's scope bounds sending, subscribing and history", async () => {
    const member = await network.client("member", {
      grant: (key) => network.grant("member", key, { prefix: "club/" }),
    });
    const denied = { code: "denied" };
    await say(member, "club/chess", ["hello"]);
    await expect(say(member, "staff", ["hello"])).rejects.toMatchObject(denied);
    await expect(member.history("staff")).rejects.toMatchObject(denied);
    await expect(listen(member, "staff").ready).rejects.toMatchObject(denied);
  });

  test("grants are renewed on a live link, and talk resumes after the issuer was down", async () => {
    let [asked, down] = [0, false];
    const grant = (key: string) => {
      asked++;
      return down ? Promise.reject(new Error("the backend is down")) : network.grant("brief", key, { seconds: 4 });
    };
    const client = await network.client("brief", { grant });
    const heard = listen(client, "renewed");
    await heard.ready;
    await sleep(5000);
    await say(client, "renewed", ["renewed"]);
    expect(asked).toBeGreaterThan(2);
    expect(heard.others).toEqual([{ kind: "caught-up" }]);
    down = true;
    await expect.poll(() => client.status).toMatchObject({ state: "connecting", error: { code: "denied" } });
    const waiting = say(client, "renewed", ["waited"]);
    down = false;
    await waiting;
    await expect.poll(() => heard.texts).toEqual(["renewed", "waited"]);
  });

  test("a refreshed grant opens a private channel at once", async () => {
    let prefix: string | undefined = "public/";
    const grant = (key: string) => (prefix ? network.grant("joiner", key, { prefix }) : Promise.reject("it is down"));
    const client = await network.client("joiner", { grant });
    await expect(say(client, "private/club", ["too soon"])).rejects.toMatchObject({ code: "denied" });
    prefix = undefined;
    await expect(client.refreshGrant()).rejects.toThrow("it is down");
    prefix = "private/";
    await client.refreshGrant();
    const heard = listen(client, "private/club", { start: "beginning" });
    await say(client, "private/club", ["let in"]);
    await expect.poll(() => heard.texts).toEqual(["let in"]);
  });

  test("the status goes on naming a bad grant between tries", async () => {
    const client = await network.client("forger", { grant: () => network.grant("forger", writer.identity) });
    const causes: unknown[] = [];
    client.on("status", ({ error }) => error?.message.includes("grant") && causes.push(error.message));
    await sleep(2000);
    await failure(client).toMatch(/bad grant/);
    expect(causes).not.toContain("there is no grant");
  });

  test("the status names a wrong network key or a bad grant", async () => {
    await failure(await network.client("lost", { network: writer.identity })).toMatch(/network/);
    await failure(await network.client("thief", { grant: () => network.grant("thief", writer.identity) })).toMatch(
      /bad grant/,
    );
    await failure(await network.client("typo", { grant: () => "not a JWT" })).toMatch(/grant callback failed/);
  });
});
