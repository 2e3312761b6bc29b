import { expect, test } from "vitest";
import { Timeline } from "../../../examples/chat-app/src/timeline.js";
import type { ChannelEvent, Client, Message } from "../src/index.js";

const stretch = (first: number, last: number) =>
  Array.from({ length: last - first + 1 }, (_, i) => ({ id: `#${first + i}`, seq: first + i }) as Message);

test("the example's timeline shows each message once, if it scrolls back just after a reset to the start", async () => {
  let [head, hear] = [305, (_: ChannelEvent) => {}];
  const client = {
    history: async () => ({ messages: stretch(head - 49, head), more: true, expiredThrough: 0 }),
    subscribe(_: string, handler: typeof hear) {
      hear = handler;
      return { ready: Promise.resolve() };
    },
  } as unknown as Client;
  const timeline = new Timeline(client, "club", { redraw() {}, showError() {} });
  await timeline.open();
  head = 300;
  hear({ kind: "reset", cursor: { seq: 0, epoch: 0 } } as ChannelEvent);
  await timeline.scrollBack();
  for (const messages of [stretch(1, 270), stretch(271, 300)]) hear({ kind: "messages", messages } as ChannelEvent);
  expect(timeline.records).toEqual(stretch(1, 300));
});
