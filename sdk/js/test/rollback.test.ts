import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { afterEach, beforeEach, expect, test } from "vitest";
import { type Client, type Cursor, MemoryStorage, type Message } from "../src/index.js";
import { parseId, shardAt } from "../src/protocol/id.js";
import { view } from "../src/util/bytes.js";
import { Network, type Node } from "./support/network.js";
import { numbered, say, textOf } from "./support/talk.js";

let network: Network;
beforeEach(async () => {
  network = await Network.start({ shards: 2, bridges: 6 });
});
afterEach(() => network.stop());

/** How many each channel gets after the rollback, which takes its last 5 of 8. */
const NEW_POSTS = { quiet: 0, ahead: 2, level: 5, overtaken: 8 };

/** What an application holds if it does as the events say. */
class LocalCopy {
  readonly messages: Message[] = [];
  readonly jolts: string[] = [];

  follow(client: Client, channel: string, after?: Cursor): void {
    client.subscribe(
      channel,
      (event) => {
        if (event.kind === "messages") this.messages.push(...event.messages);
        else if (event.kind === "ended") this.jolts.push(event.error.message);
        else if (event.kind === "reset") {
          this.jolts.push(`reset to ${event.cursor.seq}`);
          this.messages.splice(event.cursor.seq);
        }
      },
      { start: "beginning", after },
    );
  }
}

/**
 * Stops the hosts, copies their folders, maps and witnesses one way or the other, and starts them again.
 * On the way back every bridge loses its marks, so that the rollback passes for a power cut.
 */
async function copyHosts(hosts: Node[], way: "to snapshots" | "back"): Promise<void> {
  const stopped = way === "back" ? network.bridges : hosts;
  for (const { name } of stopped) await network.kill(name);
  for (const { name, dir } of stopped) {
    for (const marks of [join(dir, "marks.1"), join(network.dir, "config", `${name}.map.marks.1`)]) {
      await rm(marks, { force: true });
    }
  }
  for (const { name, dir } of hosts) {
    const map = join(network.dir, "config", `${name}.map`);
    for (const path of [dir, map, `${map}.witness`]) {
      const [from, to] = way === "back" ? [`${path}.snapshot`, path] : [path, `${path}.snapshot`];
      await rm(to, { recursive: true, force: true });
      await cp(from, to, { recursive: true });
    }
  }
  for (const { name } of stopped) network.launch(name);
  for (const { name } of stopped) await network.until(name, "readyz");
}

// Only a reader that has kept running has earlier places to show.
const reset = (who: string) => [who.startsWith("from") ? "reset to 0" : "reset to 3"];

const statusOf = async ({ admin }: Node, channel = "") => (await fetch(`${admin}/status?channel=${channel}`)).json();
const homeOf = async (channel: string) => (await statusOf(network.node("bridge-0"), channel)).channel.home;
const namesIn = async (home: number, prefix: string) => {
  for (let i = 0; ; i++) if ((await homeOf(`${prefix}-${i}`)) === home) return `${prefix}-${i}`;
};

test("whoever has seen messages that a rollback of three hosts lost is reset", async () => {
  const seats: Node[] = [];
  for (const bridge of network.bridges) if ((await statusOf(bridge)).shards[0].shard === 0) seats.push(bridge);
  const rooms = await Promise.all(
    Object.entries(NEW_POSTS).map(async ([kind, count]) => ({ channel: await namesIn(0, kind), count })),
  );
  const postEverywhere = (texts: (count: number) => string[]) =>
    Promise.all(rooms.map(({ channel, count }) => say(writer, channel, texts(count))));
  const inShard = async (shard: number) => ({ channels: [await namesIn(shard, "club")] });
  const writer = await network.client("writer", await inShard(0));
  await postEverywhere(() => numbered("kept", 3));
  await copyHosts(seats, "to snapshots");

  const storage = new MemoryStorage();
  const bare = { storage: new MemoryStorage(), keep: 0 };
  const silent = { storage: new MemoryStorage() };
  const clients = {
    "on a seat": await network.client("near", await inShard(0)),
    "on another bridge": await network.client("far", await inShard(1)),
    "from its storage": await network.client("stored", { storage }),
    "from a storage that keeps no messages": await network.client("bare", bare),
    "from its own cursor": await network.client("own"),
  };
  const copies = Object.entries(clients).flatMap(([who, client]) =>
    rooms.map((room) => ({ who, client, ...room, copy: new LocalCopy() })),
  );
  const held = () =>
    copies.map(({ who, channel, copy }) => [who, channel, ...copy.jolts, ...copy.messages.map(textOf)].join());
  const wanted = (jolts: (who: string) => string[], rest: (count: number) => string[]) =>
    copies.map(({ who, channel, count }) =>
      [who, channel, ...jolts(who), ...numbered("kept", 3), ...rest(count)].join(),
    );
  for (const { client, channel, copy } of copies) copy.follow(client, channel);
  await postEverywhere(() => numbered("lost", 5));
  await expect.poll(held).toEqual(
    wanted(
      () => [],
      () => numbered("lost", 5),
    ),
  );
  const latecomer = await network.client("latecomer", silent);
  await Promise.all(rooms.map(({ channel }) => latecomer.subscribe(channel, () => {}).ready));
  const leaving = Object.entries(clients).filter(([who]) => who.startsWith("from"));
  await Promise.all([latecomer.close(), ...leaving.map(([, client]) => client.close())]);

  await copyHosts(seats, "back");
  await postEverywhere((count) => numbered("new", count));
  const [stored, own] = [await network.client("stored", { storage }), await network.client("own")];
  for (const { who, channel, count, copy } of copies) {
    if (who !== "from its own cursor") continue;
    const [kept, lost] = [copy.messages[2], copy.messages[7]] as [Message, Message];
    const page = await own.history(channel, { after: lost.id });
    expect(page.reset).toEqual({ seq: 0, epoch: 0 });
    expect(page.messages.map(textOf)).toEqual([...numbered("kept", 3), ...numbered("new", count)]);
    expect((await own.history(channel, { after: kept.id })).reset).toBeUndefined();
    expect(() => copy.follow(own, channel, { seq: lost.seq, epoch: lost.epoch })).toThrow("the cursor's time");
  }
  // It began at the last lost message, and so has stored a place and no message.
  const returned = await network.client("latecomer", silent);
  for (const { channel, count } of rooms) {
    const copy = new LocalCopy();
    copy.follow(returned, channel);
    const heard = () => [...copy.jolts, ...copy.messages.map(textOf)];
    await expect.poll(heard).toEqual(["reset to 0", ...numbered("kept", 3), ...numbered("new", count)]);
  }
  const keptNone = await network.client("bare", bare);
  for (const { who, channel, copy } of copies) {
    if (who === "from a storage that keeps no messages") copy.follow(keptNone, channel);
    if (who === "from its storage") copy.follow(stored, channel);
    if (who === "from its own cursor") copy.follow(own, channel, copy.messages.at(-1));
  }
  await expect.poll(held).toEqual(wanted(reset, (count) => numbered("new", count)));
  await postEverywhere(() => ["later"]);
  await expect.poll(held).toEqual(wanted(reset, (count) => [...numbered("new", count), "later"]));
});

test("a history call after another home's ID is reset once a rollback of every host has lost that ID", async () => {
  const client = await network.client("ada");
  const names = numbered("room", 16);
  const homes = await Promise.all(
    names.map(async (name) => shardAt(view(parseId((await say(client, name, ["kept"]))[0]?.id ?? "")), 0)),
  );
  const [other, own] = [0, 1].map((home) => names[homes.indexOf(home)]) as [string, string];
  await copyHosts(network.bridges, "to snapshots");
  await say(client, other, ["lost"]);
  const after = (await say(client, own, ["lost"]))[0]?.id;
  expect((await client.history([own, other], { after })).map(({ reset }) => reset)).toEqual([undefined, undefined]);
  await copyHosts(network.bridges, "back");
  for (const channel of [own, other]) await say(client, channel, ["new"]);
  const pages = [...(await client.history([own, other], { after })), await client.history(other, { after })];
  for (const { reset, messages } of pages) expect([reset?.seq, ...messages.map(textOf)]).toEqual([0, "kept", "new"]);
});
