import type { Cancellation, Client, Message, Post, ShardlineError } from "@shardline/client";
import { forget, recall, recallAll, remember } from "./memory.js";
import { EDIT } from "./notes.js";
import { textOf } from "./view.js";

/** How long a tab has to bring a text into the outbox, before another does. */
const HANDOVER_MS = 2000;
/** An older text is left to the user. Its send key may have expired with its message, and it would be saved twice. */
const RESEND_WITHIN_MS = 3_600_000;

/** A post or an edit that is not known to be saved. */
export interface Text {
  readonly channel: string;
  readonly key: string;
  readonly text: string;
  /** The ID of the message that it edits. */
  readonly about?: string;
  readonly writtenAt: number;
  readonly failure?: Failure;
}

interface Failure {
  readonly maybeSaved: boolean;
  /** It goes once a later text in the channel is saved, since it then no longer holds. */
  readonly error?: { code?: string; message: string };
}

function parse(json: string): Text | undefined {
  const text: Text = JSON.parse(json);
  return [text.channel, text.key, text.text].every((field) => typeof field === "string") ? text : undefined;
}

const failureOf = ({ code, message, name }: Error & { code?: string }, maybeSaved: boolean): Failure => ({
  maybeSaved,
  error: { code, message: message || name },
});

/** To keep the edit of a deleted message would show its text again. */
const isEditVoid = ({ code, message }: ShardlineError) =>
  code === "cancelled" || (code === "invalid" && message.includes("deleted"));

/**
 * Keeps each text in localStorage from Enter until it is saved or given up. The client stores a post only some
 * milliseconds later, and forgets one that has failed.
 *
 * Each text has a key of its own there, which only its first tab creates. So a tab that is behind cannot bring one back.
 */
export class Unsent {
  private readonly texts = new Map<string, Text>();
  /** The keys of those that the browser would not store. */
  private readonly unstored = new Set<string>();
  private readonly prefix: string;
  private lastWrittenAt = 0;
  private handover?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly client: Client,
    device: string,
    private readonly redraw: () => void,
  ) {
    this.prefix = `text ${JSON.stringify(device)} `;
    for (const [key] of recallAll(this.prefix)) this.load(key);
    for (const { channel, key, payload, deletes, writes } of client.outbox) {
      const isText = writes ? writes.name === EDIT : !deletes;
      if (!isText || this.texts.has(key)) continue;
      this.add({ channel, key, text: textOf(writes?.value ?? payload), about: writes?.about });
    }
    client.on("post", (post) => this.hear(post));
    addEventListener("storage", ({ key }) => {
      if (!key?.startsWith(this.prefix)) return;
      this.load(key.slice(this.prefix.length));
      this.handover ??= setTimeout(() => this.resendOrphans(), HANDOVER_MS);
      redraw();
    });
    this.resendOrphans();
  }

  /** Those that wait for the user to retry or dismiss them, oldest first. */
  get failed(): Text[] {
    return this.outsideOutbox.filter(({ failure }) => failure);
  }

  isStored({ key }: Text): boolean {
    return !this.unstored.has(key);
  }

  /** Sends a post, or an edit of the message with that ID. If it rejects, the text is the caller's to keep. */
  async send(channel: string, text: string, about?: string): Promise<void> {
    const added = this.add({ channel, key: crypto.randomUUID(), text, about });
    await this.retry(added).catch((error) => {
      // Only a repeat under its key is safe.
      if (error.maybeSaved) return this.fail(added.key, failureOf(error, true));
      this.dismiss(added);
      throw error;
    });
  }

  /** Under its old key, so that it is saved once even if an earlier try got through. */
  retry({ channel, key, text, about }: Text): Promise<Post> {
    const { client } = this;
    return about ? client.setState(channel, EDIT, text, { key, about }) : client.send(channel, text, { key });
  }

  cancel(post: Post): Promise<Cancellation> {
    this.dismiss(post);
    return this.client.cancel(post);
  }

  dismiss({ key }: { key: string }): void {
    this.texts.delete(key);
    this.unstored.delete(key);
    forget(this.prefix + key);
    this.redraw();
  }

  /** Drops the posts that got through after all, and the edits of messages that are gone. */
  noteShown(messages: readonly Message[]): void {
    for (const text of this.failed) {
      const settles = ({ id, key, sender, deleted, deletes }: Message) =>
        text.about ? text.about === (deleted ? id : deletes) : text.key === key && sender === this.client.identity;
      if (messages.some(settles)) this.dismiss(text);
    }
  }

  add(fields: Omit<Text, "writtenAt">): Text {
    this.lastWrittenAt = Math.max(Date.now(), this.lastWrittenAt + 1);
    return this.keep({ ...fields, writtenAt: this.lastWrittenAt });
  }

  private get outsideOutbox(): Text[] {
    if (this.texts.size === 0) return [];
    const inOutbox = new Set(this.client.outbox.map(({ key }) => key));
    return [...this.texts.values()].filter(({ key }) => !inOutbox.has(key)).sort((a, b) => a.writtenAt - b.writtenAt);
  }

  /** Their tabs ended before the outbox had them, or before they heard the outcome. A repeat finds out which. */
  private resendOrphans(): void {
    this.handover = undefined;
    for (const { key } of this.outsideOutbox) {
      const text = this.load(key);
      if (!text || text.failure) continue;
      if (Date.now() - text.writtenAt > RESEND_WITHIN_MS) this.fail(key, { maybeSaved: true });
      else this.retry(text).catch((error) => this.fail(key, failureOf(error, true)));
    }
  }

  private hear({ key, state, error, maybeSaved, deletes }: Post): void {
    const editsOfDeleted = deletes && state === "saved" ? this.failed.filter(({ about }) => about === deletes) : [];
    for (const edit of editsOfDeleted) this.dismiss(edit);
    const text = this.load(key);
    if (!text) return;
    // With these codes it was saved, and has been deleted or replaced since.
    const wasSaved = state === "saved" || error?.code === "key_deleted" || error?.code === "superseded";
    if (wasSaved) this.succeed(text);
    else if (state !== "failed" || !error) text.failure && this.keep({ ...text, failure: undefined });
    else if (text.about && isEditVoid(error)) this.dismiss(text);
    else if (error.code === "unavailable") this.handover ??= setTimeout(() => this.resendOrphans());
    else this.fail(key, failureOf(error, maybeSaved));
    this.redraw();
  }

  private succeed(saved: Text): void {
    this.dismiss(saved);
    for (const text of this.texts.values()) {
      const { key, channel, about, writtenAt, failure } = text;
      if (channel !== saved.channel || !failure) continue;
      // Its retry would undo the later edit.
      if (about && about === saved.about && writtenAt < saved.writtenAt) this.dismiss(text);
      else if (failure.error) this.fail(key, { maybeSaved: failure.maybeSaved });
    }
  }

  private fail(key: string, failure: Failure): void {
    const text = this.load(key);
    if (text) this.keep({ ...text, failure });
    this.redraw();
  }

  /** Another tab may have changed it. */
  private load(key: string): Text | undefined {
    const known = this.texts.get(key);
    const text = this.unstored.has(key) ? known : recall(this.prefix + key, parse);
    if (!text) this.texts.delete(key);
    else if (JSON.stringify(text) !== JSON.stringify(known)) this.texts.set(key, text);
    return text;
  }

  private keep(text: Text): Text {
    this.texts.set(text.key, text);
    if (remember(this.prefix + text.key, JSON.stringify(text))) this.unstored.delete(text.key);
    else this.unstored.add(text.key);
    return text;
  }
}
