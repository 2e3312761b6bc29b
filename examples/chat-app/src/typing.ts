import type { Client, Listener, SignalEvent } from "@shardline/client";
import { REOPEN_MS, type View } from "./view.js";

/** Who is typing in a channel. */
export class Typing {
  private readonly timers = new Map<string, ReturnType<typeof setTimeout>>();
  private listener?: Listener;
  private reopening?: ReturnType<typeof setTimeout>;
  private sentAt = -Infinity;

  constructor(
    private readonly client: Client,
    private readonly channel: string,
    private readonly view: View,
  ) {
    this.listen();
  }

  get users(): string[] {
    return [...this.timers.keys()];
  }

  keyPressed(): void {
    if (performance.now() - this.sentAt < 3000) return;
    this.sentAt = performance.now();
    this.client.signal(this.channel, "typing", { lifetimeMs: 6000 }).catch(() => {}); // A lost signal does no harm.
  }

  stop(): void {
    if (this.sentAt > -Infinity) this.client.signal(this.channel, "").catch(() => {});
    this.sentAt = -Infinity;
  }

  close(): void {
    this.stop();
    this.listener?.close();
    clearTimeout(this.reopening);
    for (const timer of this.timers.values()) clearTimeout(timer);
  }

  private listen(): void {
    if (this.client.status.state === "closed") return;
    this.listener = this.client.listen(this.channel, (event) => this.hear(event));
  }

  private hear(event: SignalEvent): void {
    if (event.kind === "signal") this.show(event.user, event.payload.length > 0 ? event.lifetimeMs : 0);
    if (event.kind === "ended") this.reopening = setTimeout(() => this.listen(), REOPEN_MS);
  }

  private show(user: string, ms: number): void {
    const hide = () => this.show(user, 0);
    clearTimeout(this.timers.get(user));
    if (ms > 0) this.timers.set(user, setTimeout(hide, ms));
    else this.timers.delete(user);
    this.view.redraw();
  }
}
