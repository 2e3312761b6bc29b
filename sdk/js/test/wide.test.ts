import { create } from "@bufbuild/protobuf";
import { expect, onTestFinished, test, vi } from "vitest";
import type { Bytes } from "../src/bytes.js";
import { decodeFrames } from "../src/frames.js";
import { AckSchema, type Send } from "../src/gen/wire_pb.js";
import type { Identity } from "../src/identity.js";
import { Link, type LinkOwner, type SocketClass } from "../src/link.js";
import { type Moment, Sender } from "../src/sender.js";
import type { Draft } from "../src/statements.js";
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
  socket.send = (data: Bytes) => {
    const sentAt = performance.now();
    socket.up.carry(() => {
      tally.longestQueueMs = Math.max(tally.longestQueueMs, performance.now() - sentAt);
      for (const frame of decodeFrames(data)) {
        if (frame.case === "ping") socket.give({ case: "beat", value: { echo: frame.value.stamp } });
        if (frame.case === "send") save(frame.value);
      }
    }, data.length);
  };
  function save({ attempt, channel, expiresMs }: Send) {
    if (Number(channel) < silent) return;
    tally.copies++;
    if (expiresMs < performance.now()) tally.expired++;
    else socket.down.carry(() => sender.takeAck(create(AckSchema, { attempt, term: 1n }), moment()));
  }

  const WebSocket = new Proxy(ModelSocket, { construct: () => socket }) as unknown as SocketClass;
  const owner: LinkOwner = { async opened() {}, arrived() {}, async received() {}, closed() {} };
  const link = Object.assign(new Link(WebSocket, { name: "", url: "" }, {} as Identity, owner), { welcomed: true });
  const moment = (now = performance.now()): Moment<Link> => {
    return { now, networkMs: now, rttMs, primary: link, uploadingUntil: 0, roomOn: ({ upload }) => upload.room(now) };
  };
  const sender: Sender<Draft, Link> = new Sender<Draft, Link>(
    {
      attempt(post, terms, over) {
        over.send({ case: "send", value: { ...post, ...terms } });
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
