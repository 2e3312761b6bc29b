import type { Client, Listener, SignalEvent } from "@shardline/client";
import { find, html } from "./dom.js";

const LIFETIME_MS = 6000;
const RENEW_MS = 3000;
const MOST_NAMED = 3;
const TYPING = "typing";

/** Says that this user is typing in the open channel, and shows who else is. */
export class Typing {
  /** With the timers that end them. */
  private readonly typists = new Map<string, ReturnType<typeof setTimeout>>();
  private channel?: string;
  private listener?: Listener;
  private saidAt?: number;

  constructor(
    private readonly client: Client,
    private readonly user: string,
  ) {}

  open(channel: string): void {
    if (channel === this.channel) return;
    this.stop();
    this.listener?.close();
    for (const user of this.typists.keys()) this.set(user, 0);
    this.channel = channel;
    this.listener = this.client.listen(channel, (event) => this.take(event));
  }

  typed(text: string): void {
    if (text === "") this.stop();
    if (text === "" || performance.now() - (this.saidAt ?? -Infinity) < RENEW_MS) return;
    this.saidAt = performance.now();
    this.say(TYPING);
  }

  stop(): void {
    if (this.saidAt !== undefined) this.say("");
    this.saidAt = undefined;
  }

  /** A signal that is lost is not worth an error. */
  private say(text: string): void {
    if (this.channel) this.client.signal(this.channel, text, { lifetimeMs: LIFETIME_MS }).catch(() => {});
  }

  private take(event: SignalEvent): void {
    if (event.kind !== "signal" || event.user === this.user) return;
    this.set(event.user, new TextDecoder().decode(event.payload) === TYPING ? event.lifetimeMs : 0);
  }

  private set(user: string, forMs: number): void {
    clearTimeout(this.typists.get(user));
    if (forMs > 0)
      this.typists.set(
        user,
        setTimeout(() => this.set(user, 0), forMs),
      );
    else this.typists.delete(user);
    const names = [...this.typists.keys()];
    const named = names.flatMap((name, i) => [
      i === 0 ? "" : i < names.length - 1 ? ", " : " and ",
      html("bdi", {}, name),
    ]);
    const verb = ["", " is typing…"][names.length] ?? " are typing…";
    find("#typing").replaceChildren(...(names.length > MOST_NAMED ? ["Several people"] : named), verb);
  }
}
