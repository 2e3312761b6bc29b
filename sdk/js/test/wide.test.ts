import { create } from "@bufbuild/protobuf";
import { expect, onTestFinished, test, vi } from "vitest";
import { Link, type LinkOwner, type SocketClass } from "../src/connection/link.js";
import { AckSchema, type Send } from "../src/gen/wire_pb.js";
import { FrameReader } from "../src/protocol/frames.js";
import type { Identity } from "../src/protocol/identity.js";
import type { Draft } from "../src/protocol/statements.js";
import { sendOf } from "../src/sending/attempt.js";
import type { Moment } from "../src/sending/decisions.js";
import { Sender } from "../src/sending/sender.js";
import type { Bytes } from "../src/util/bytes.js";
import { Model } from "./model/model.js";
import { ModelSocket, Way } from "./model/socket.js";
import { type Fault, sleep } from "./support/one-fault.js";
import { numbered } from "./support/talk.js";

const PICTURE = new Uint8Array(100_000);

/** Posts a picture to each of so many homes, of which the first few never answer, until the others have saved theirs. */
async function postPictures(homes: number, silent: number, bytesPerMs: number, rttMs: number) {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const tally = { saved: 0, expired: 0, copies: 0, longestQueueMs: 0, tookMs: 0 };
  vi.advanceTimersByTime(1);
  const began = performance.now();
  const socket = new ModelSocket(new Way(rttMs / 2, () => false), new Way(rttMs / 2, () => false));
  socket.up.bytesPerMs = bytesPerMs;
  const reader = new FrameReader();
  socket.send = (data: Bytes) => {
    const sentAt = performance.now();
    socket.up.carry(() => {
      tally.longestQueueMs = Math.max(tally.longestQueueMs, performance.now() - sentAt);
      for (const frame of reader.take(data)) {
        if (frame.case === "ping") socket.give({ case: "beat", value: { echo: frame.value.stamp } });
        if (frame.case === "send") save(frame.value);
      }
    }, data.length);
  };
  function save({ attempt, content }: Send) {
    const { channel, expiresMs = 0n } = content ?? {};
    if (Number(channel) < silent) return;
    tally.copies++;
    if (expiresMs < performance.now()) tally.expired++;
    else socket.down.carry(() => sender.takeAck(create(AckSchema, { attempt, term: 1n }), moment()));
  }

  const WebSocket = new Proxy(ModelSocket, { construct: () => socket }) as unknown as SocketClass;
  const owner: LinkOwner = {
    identify: ({ target }) => target,
    async opened() {},
    arrived() {},
    async received() {},
    closed() {},
  };
  const link = Object.assign(new Link(WebSocket, { name: "", url: "" }, {} as Identity, owner), { welcomed: true });
  const moment = (now = performance.now()): Moment<Link> => {
    const roomOn = ({ upload }: Link, paced: number) => upload.room(now, paced);
    return { now, networkMs: now, rttMs, primary: link, uploadingUntil: 0, roomOn, crossingMs: () => 0 };
  };
  const sender: Sender<Draft, Link> = new Sender<Draft, Link>(
    {
      attempt(post, terms, over) {
        over.send({ case: "send", value: sendOf(post, terms) });
        return (problem) => problem;
      },
      saved: () => void tally.saved++,
      waiting() {},
      failed() {},
    },
    (channel) => ({ shard: Number(channel), epoch: 0 }),
  );
  for (let shard = 0; shard < homes; shard++)
    sender.push({ channel: `${shard}`, key: "k", salt: new Uint8Array(), payload: PICTURE }, false, began);
  for (; tally.saved < homes - silent && tally.tookMs < 60_000; tally.tookMs = performance.now() - began) {
    sender.tick(moment());
    await vi.advanceTimersByTimeAsync(20);
  }
  return tally;
}

test.each([
  { link: "4 Mbit/s", bytesPerMs: 500, rttMs: 20, silent: 0 },
  { link: "100 Mbit/s and 300 ms", bytesPerMs: 12_500, rttMs: 300, silent: 0 },
  { link: "16 Mbit/s, beside silent homes", bytesPerMs: 2000, rttMs: 20, silent: 64 },
])(
  "pictures for 128 homes take turns at a link of $link, and each goes once",
  async ({ bytesPerMs, rttMs, silent }) => {
    const { tookMs, longestQueueMs, ...counts } = await postPictures(128, silent, bytesPerMs, rttMs);
    expect(counts).toEqual({ saved: 128 - silent, copies: 128 - silent, expired: 0 });
    expect(longestQueueMs).toBeLessThan(2000);
    expect(tookMs).toBeLessThan((128 * PICTURE.length) / bytesPerMs + 3000);
  },
);

test.each<[string, Fault]>([
  ["frozen", "frozen"],
  ["deaf to its clients", { deaf: true, clients: true }],
])("pictures that have filled the link to a primary that is %s are saved in time", (_, fault) =>
  Model.play({}, async (model) => {
    const client = await model.client("ada");
    await sleep(3000);
    await model.fail(client.status.bridge, fault);
    const posts = await Promise.all(numbered("album", 12).map((channel) => client.send(channel, PICTURE)));
    await sleep(5000);
    expect(new Set(posts.map(({ state }) => state))).toEqual(new Set(["saved"]));
  }),
);

/** Posts six of the largest pictures to one channel, and texts to another. Times are in pictures' crossings. */
const postAlbum = (kilobits: number) =>
  Model.play({ rttMs: 40 }, async (model) => {
    model.upBytesPerMs = kilobits / 8;
    const picture = new Uint8Array(128 << 10);
    const crossingMs = picture.length / model.upBytesPerMs;
    const client = await model.client("ada");
    await sleep(3000);
    const began = performance.now();
    for (const key of numbered("picture", 6)) await client.send("album", picture, { key });
    let slowestText = 0;
    while (model.log("album").head < 6 && performance.now() < began + 15 * crossingMs) {
      const at = performance.now();
      const text = await client.send("chat", "hello");
      while (text.state !== "saved" && performance.now() < at + 5 * crossingMs) await sleep(100);
      slowestText = Math.max(slowestText, (performance.now() - at) / crossingMs);
      await sleep(1000);
    }
    return { saved: model.log("album").head, took: (performance.now() - began) / crossingMs, slowestText };
  });

test.each([
  { kilobits: 256, expired: 0 },
  { kilobits: 128, expired: 0 },
  { kilobits: 64, expired: 1 },
])("an album over $kilobits kbit/s keeps a text waiting for one picture", async ({ kilobits, expired }) => {
  const { saved, took, slowestText } = await postAlbum(kilobits);
  expect(saved).toBe(6);
  expect(took).toBeLessThan(6.9 + expired);
  expect(slowestText).toBeLessThan(1.2);
});

test.each([
  { kilobits: 32, channels: 1 },
  { kilobits: 16, channels: 1 },
  { kilobits: 32, channels: 7 },
])(
  "pictures to $channels channels that outlast their attempts at $kilobits kbit/s cross once",
  { timeout: 300_000 },
  (each) =>
    Model.play({ rttMs: 40 }, async (model) => {
      model.upBytesPerMs = each.kilobits / 8;
      const picture = new Uint8Array(128 << 10);
      const client = await model.client("ada");
      await sleep(3000);
      const posts = await Promise.all(numbered("album", each.channels).map((channel) => client.send(channel, picture)));
      await sleep(1000);
      posts.push(await client.send(posts[0]?.channel ?? "", "hello"));
      await sleep((1.15 * each.channels * picture.length) / model.upBytesPerMs + 3000);
      expect(posts.map(({ state }) => state)).toEqual(posts.map(() => "saved"));
    }),
);

test("a pause in the words of a long upload is no silence of its bridge", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const excusedMs = async (keeps: boolean) => {
    const socket = new ModelSocket(new Way(0, () => false), new Way(0, () => false));
    const owner: LinkOwner = {
      identify: ({ target }) => target,
      async opened() {},
      arrived() {},
      async received() {},
      closed() {},
    };
    const Socket = new Proxy(ModelSocket, { construct: () => socket }) as unknown as SocketClass;
    const link = new Link(Socket, { name: "b", url: "wss://b" }, {} as Identity, owner);
    link.send({ case: "send", value: { content: { payload: PICTURE } } });
    socket.give({ case: "progress", value: { bytesPerSecond: 4000, keeps } });
    const toldAt = performance.now();
    await vi.advanceTimersByTimeAsync(10_000);
    return Math.round((link.flowedAt - toldAt) / 1000) * 1000;
  };
  expect([await excusedMs(false), await excusedMs(true)]).toEqual([0, 5000]);
});
