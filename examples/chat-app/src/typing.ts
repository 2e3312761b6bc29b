import type { Client, Listener } from "@shardline/client";
import type { View } from "./view.js";

/** Who is typing in a channel. */
export class Typing {
  private readonly timers = new Map<string, ReturnType<typeof setTimeout>>();
  private readonly listener: Listener;
  private sentAt = -Infinity;

  constructor(
    private readonly client: Client,
    private readonly channel: string,
    private readonly view: View,
  ) {
    this.listener = client.listen(channel, (event) => {
      if (event.kind === "signal") this.show(event.user, event.payload.length > 0 ? event.lifetimeMs : 0);
    });
  }

  get users(): string[] {
    return [...this.timers.keys()];
  }

  keyPressed(): void {
    if (performance.now() - this.sentAt < 3000) return;
    this.sentAt = performance.now();
    this.client.signal(this.channel, "typing", { lifetimeMs: 6000 }).catch(() => {}); // A lost signal does no harm.
  }

  close(): void {
    this.listener.close();
    for (const timer of this.timers.values()) clearTimeout(timer);
  }

  private show(user: string, ms: number): void {
    const hide = () => this.show(user, 0);
    clearTimeout(this.timers.get(user));
    if (ms > 0) this.timers.set(user, setTimeout(hide, ms));
    else this.timers.delete(user);
    this.view.redraw();
  }
}
