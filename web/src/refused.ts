import type { Client, Message, Post } from "@shardline/client";
import { count } from "./dom.js";
import { recall, remember } from "./memory.js";

export interface Refusal {
  readonly channel: string;
  readonly key: string;
  readonly text: string;
  readonly maybeSaved: boolean;
  /** It goes once a later post to the channel is saved, since it then no longer holds. */
  reason?: string;
}

const parse = (text: string): Refusal[] =>
  JSON.parse(text).filter((one?: Refusal) => [one?.channel, one?.key, one?.text].every((s) => typeof s === "string"));

function refusalOf({ channel, key, payload, maybeSaved, error }: Post): Refusal {
  const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(payload);
  return { channel, key, text, maybeSaved, reason: error?.message };
}

/** The posts that have failed for good. The client forgets those, so the page keeps them until the user has decided. */
export class Refused {
  /** False while the browser will not store them. */
  stored = true;
  private all: Refusal[] = [];
  private readonly unsettled = new Map<string, Post>();

  constructor(
    private readonly client: Client,
    private readonly memoryKey: string,
  ) {
    this.keep(this.recalled());
    for (const post of client.outbox) this.track(post);
    client.on("post", (post) => this.track(post));
    // The user may retry or dismiss one in another tab.
    addEventListener("storage", ({ key }) => {
      if (key === memoryKey && this.stored) this.all = this.recalled();
    });
    // The client removes a post before it tells of the failure, and the page can end between the two.
    addEventListener("pagehide", () => {
      const open = [...this.unsettled.values()].map((post) => ({ ...refusalOf(post), maybeSaved: true }));
      if (open.length > 0) remember(memoryKey, JSON.stringify([...this.all, ...open]));
    });
  }

  in(channel: string): Refusal[] {
    return this.all.filter((one) => one.channel === channel);
  }

  /** Points to those of the other channels. */
  describeOutside(channel: string): string {
    const others = this.all.filter((one) => one.channel !== channel);
    const names = [...new Set(others.map((one) => `#${one.channel}`))];
    return others.length > 0 ? `${count(others.length, "post")} could not be sent in ${names.join(", ")}.` : "";
  }

  /** Under its old key, so that it is saved once even if an earlier try got through. It stays until the outbox has it. */
  async retry({ channel, key, text }: Refusal): Promise<void> {
    await this.client.send(channel, text, { key });
  }

  dismiss({ key }: Pick<Refusal, "key">): void {
    if (this.all.some((one) => one.key === key)) this.keep(this.all.filter((one) => one.key !== key));
  }

  /** Drops those that got through after all. */
  noteShown(messages: readonly Message[]): void {
    for (const message of messages) if (message.sender === this.client.identity) this.dismiss(message);
  }

  /** A page that ends also stores the posts that are still in the outbox. */
  private recalled(): Refusal[] {
    const inOutbox = new Set(this.client.outbox.map(({ key }) => key));
    return (recall(this.memoryKey, parse) ?? []).filter(({ key }) => !inOutbox.has(key));
  }

  private track(post: Post): void {
    const { channel, key, deletes, writes, state, error } = post;
    if (deletes || writes) return;
    if (state === "saved" || state === "failed") this.unsettled.delete(key);
    else this.unsettled.set(key, post);
    this.dismiss({ key });
    // With this code the post was saved, and has been deleted since.
    if (state === "failed" && error?.code !== "key_deleted") {
      this.keep([...this.all, refusalOf(post)]);
    } else if (state === "saved" && this.in(channel).length > 0) {
      for (const one of this.in(channel)) one.reason = undefined;
      this.keep(this.all);
    }
  }

  private keep(all: Refusal[]): void {
    this.all = all;
    this.stored = remember(this.memoryKey, JSON.stringify(all));
  }
}
