import type { ChannelEvent, Client, Message, Receipt, SubscribeOptions } from "../../src/index.js";
import { fromUtf8 } from "../../src/util/bytes.js";

export const textOf = ({ payload }: Message) => fromUtf8(payload);

export const numbered = (label: string, count: number, first = 0) =>
  Array.from({ length: count }, (_, i) => `${label} ${first + i}`);

/** Payloads that no compression makes smaller, and the texts that `listen` records for them. */
export function incompressible(count: number, size: number): { payloads: Uint8Array[]; texts: string[] } {
  const random = seeded(size);
  const payloads = Array.from({ length: count }, () => Uint8Array.from({ length: size }, () => random() * 256));
  return { payloads, texts: payloads.map(fromUtf8) };
}

/** Sends all at once, and waits until all are saved. */
export function say(client: Client, channel: string, payloads: (string | Uint8Array)[]): Promise<Receipt[]> {
  return Promise.all(payloads.map(async (payload) => (await client.send(channel, payload)).saved));
}

/** Subscribes, and records all that is delivered. */
export function listen(client: Client, channel: string, options?: SubscribeOptions) {
  const texts: string[] = [];
  const others: ChannelEvent[] = [];
  const record = (event: ChannelEvent) =>
    event.kind === "messages" ? texts.push(...event.messages.map(textOf)) : others.push(event);
  const subscription = client.subscribe(channel, record, options);
  return { texts, others, ready: subscription.ready, close: () => subscription.close() };
}

/** A seeded generator of numbers in [0, 1). */
export function seeded(seed: number): () => number {
  let state = Math.imul(seed + 1, 0x9e3779b1);
  return () => {
    state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
    return state / 2 ** 32;
  };
}
