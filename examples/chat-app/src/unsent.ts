import type { Cancellation, Client, Message, Post, ShardlineError } from "@shardline/client";
import { forget, recall, recallAll, remember } from "./memory.js";
import { EDIT } from "./notes.js";
import { textOf } from "./view.js";

/** A post or an edit that is not known to be saved. */
export interface Text {
  readonly channel: string;
  readonly key: string;
  readonly text: string;
  /** The ID of the message that it edits. */
  readonly about?: string;
  readonly writtenAt: number;
  /** The name of a lock that its tab holds while it lives. */
  readonly tab: string;
  readonly failure?: Failure;
}

interface Failure {
  readonly maybeSaved: boolean;
  /** It goes once a later text in the channel is saved, since it then no longer holds. */
  readonly error?: { code?: string; message: string };
}

function parse(json: string): Text | undefined {
  const text: Text = JSON.parse(json);
  return [text.channel, text.key, text.text, text.tab].every((field) => typeof field === "string") ? text : undefined;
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
 * A text is written once, and its failure under another key, so a tab that is behind cannot bring it back. Only the user
 * sends one again: a browser that is killed loses its last removals, so the text may have been cancelled or saved.
 */
export class Unsent {
  private readonly texts = new Map<string, Text>();
  /** The keys of those that the browser would not store. */
  private readonly unstored = new Set<string>();
  private readonly textPrefix: string;
  private readonly failurePrefix: string;
  private readonly tab = `unsent ${crypto.randomUUID()}`;
  private readonly hasEnded = new Map<string, boolean>();
  private lastWrittenAt = 0;

  /** Make it as soon as the client is open, with no `await` between, or it may miss that a post has been saved. */
  constructor(
    private readonly client: Client,
    device: string,
    private readonly redraw: () => void,
  ) {
    this.textPrefix = `text ${JSON.stringify(device)} `;
    this.failurePrefix = `failure ${JSON.stringify(device)} `;
    void navigator.locks.request(this.tab, () => new Promise(() => {}));
    for (const [key] of recallAll(this.textPrefix)) this.load(key);
    for (const [key] of recallAll(this.failurePrefix)) if (!this.texts.has(key)) forget(this.failurePrefix + key);
    this.copyOutbox();
    client.on("post", (post) => this.hear(post));
    addEventListener("storage", ({ key }) => {
      const prefix = [this.textPrefix, this.failurePrefix].find((one) => key?.startsWith(one));
      if (!key || !prefix) return;
      this.load(key.slice(prefix.length));
      redraw();
    });
  }

  /** For posts that came into it in another way. */
  copyOutbox(): void {
    for (const { channel, key, payload, deletes, writes } of this.client.outbox) {
      const isText = writes ? writes.name === EDIT : !deletes;
      if (!isText || this.texts.has(key)) continue;
      this.add({ channel, key, text: textOf(writes?.value ?? payload), about: writes?.about });
    }
  }

  /** Those that wait for the user to retry or dismiss them, oldest first. One without a `failure` has lost its tab. */
  get failed(): Text[] {
    const ended = [...this.texts.values()].filter(({ failure, tab }) => failure || this.hasEnded.get(tab));
    const inOutbox = new Set(ended.length > 0 ? this.client.outbox.map(({ key }) => key) : []);
    return ended.filter(({ key }) => !inOutbox.has(key)).sort((a, b) => a.writtenAt - b.writtenAt);
  }

  isStored({ key }: Text): boolean {
    return !this.unstored.has(key);
  }

  /** Sends a post, or an edit of the message with that ID. If it rejects, the text is the caller's to keep. */
  async send(channel: string, text: string, about?: string): Promise<void> {
    const added = this.add({ channel, key: crypto.randomUUID(), text, about });
    await this.retry(added).catch((error) => {
      // Only a repeat under its key is safe.
      if (error.maybeSaved) return this.setFailure(added.key, failureOf(error, true));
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
    for (const prefix of [this.textPrefix, this.failurePrefix]) forget(prefix + key);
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

  add({ failure, ...fields }: Omit<Text, "writtenAt" | "tab">): Text {
    this.lastWrittenAt = Math.max(Date.now(), this.lastWrittenAt + 1);
    const text = { ...fields, writtenAt: this.lastWrittenAt, tab: this.tab };
    this.texts.set(text.key, text);
    if (!remember(this.textPrefix + text.key, JSON.stringify(text))) this.unstored.add(text.key);
    if (failure) this.setFailure(text.key, failure);
    return text;
  }

  private hear({ key, state, error, maybeSaved, deletes }: Post): void {
    const editsOfDeleted = deletes && state === "saved" ? this.failed.filter(({ about }) => about === deletes) : [];
    for (const edit of editsOfDeleted) this.dismiss(edit);
    const text = this.load(key);
    if (!text) return;
    // With these codes it was saved, and has been deleted or replaced since.
    const wasSaved = state === "saved" || error?.code === "key_deleted" || error?.code === "superseded";
    const cause = state === "failed" ? error : undefined;
    if (wasSaved) this.succeed(text);
    else if (cause && text.about && isEditVoid(cause)) this.dismiss(text);
    else if (cause || text.failure) this.setFailure(key, cause && failureOf(cause, maybeSaved));
  }

  private succeed(saved: Text): void {
    this.dismiss(saved);
    for (const text of this.failed) {
      const { key, channel, about, writtenAt, failure } = text;
      if (channel !== saved.channel) continue;
      // Its retry would undo the later edit.
      if (about && about === saved.about && writtenAt < saved.writtenAt) this.dismiss(text);
      else if (failure?.error) this.setFailure(key, { maybeSaved: failure.maybeSaved });
    }
  }

  private setFailure(key: string, failure: Failure | undefined): void {
    const text = this.load(key);
    if (!text) return;
    this.texts.set(key, { ...text, failure });
    if (!failure) forget(this.failurePrefix + key);
    else if (!remember(this.failurePrefix + key, JSON.stringify(failure))) this.unstored.add(key);
    this.redraw();
  }

  /** Another tab may have changed it. */
  private load(key: string): Text | undefined {
    const known = this.texts.get(key);
    if (this.unstored.has(key)) return known;
    const stored = recall(this.textPrefix + key, parse);
    if (!stored) {
      this.texts.delete(key);
      return undefined;
    }
    const text = { ...stored, failure: recall<Failure>(this.failurePrefix + key, JSON.parse) };
    if (JSON.stringify(text) !== JSON.stringify(known)) this.texts.set(key, text);
    this.awaitEnd(text.tab);
    return text;
  }

  private awaitEnd(tab: string): void {
    if (tab === this.tab || this.hasEnded.has(tab)) return;
    this.hasEnded.set(tab, false);
    void navigator.locks.request(tab, { mode: "shared" }, () => {
      this.hasEnded.set(tab, true);
      this.redraw();
    });
  }
}
