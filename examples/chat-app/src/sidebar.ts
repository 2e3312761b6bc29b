import type { Client, Head, Marker, Watch, WatchEvent } from "@shardline/client";
import { LiveState } from "./live-state.js";
import { Previews } from "./previews.js";
import type { Timeline } from "./timeline.js";
import type { View } from "./view.js";

const NOTHING_READ: Marker = { seq: 0, epoch: 0, posts: 0 };

/** Each channel's head, unread count and online count. All of a user's devices share the read markers. */
export class Sidebar {
  readonly heads = new Map<string, Head>();
  readonly online = new Map<string, number>();
  readonly previews: Previews;
  /** Each channel's saved marker, as it was last taken. */
  private readonly taken = new Map<string, string | undefined>();
  private readonly markers = new Map<string, Marker>();
  private readonly saved: LiveState;
  private readonly watch: Watch;

  constructor(
    private readonly client: Client,
    private readonly user: string,
    private readonly view: View,
  ) {
    const onSaved: View = { redraw: () => this.takeSaved(), showError: (error) => view.showError(error) };
    this.previews = new Previews(client, view);
    this.saved = new LiveState(client, `private/${user}`, { prefix: "read/" }, onSaved);
    this.watch = client.watch([], (event) => this.hear(event), { preview: true, online: true });
  }

  async open(channels: string[]): Promise<void> {
    await this.saved.read();
    this.add(channels);
  }

  add(channels: string[]): void {
    this.watch.add(channels);
    for (const channel of channels) this.taken.set(channel, undefined);
    this.takeSaved();
  }

  unread(channel: string): number {
    return Math.max((this.heads.get(channel)?.posts ?? 0) - this.marker(channel).posts, 0);
  }

  /** Marks all of the timeline as read. It does nothing while that does not reach the head, so call it at each redraw. */
  async markRead({ channel, records, expiredThrough }: Timeline): Promise<void> {
    const head = this.heads.get(channel);
    if (!head || head.seq < (records[0]?.seq ?? 0) - 1) return;
    // If all has expired, only the head tells which record was the last.
    const last = records.at(-1) ?? (head.seq <= expiredThrough ? head : undefined);
    if (!last || head.seq > last.seq) return;
    if (last.seq <= this.marker(channel).seq) return;
    const posts = head.posts + records.filter(({ seq, deletes }) => seq > head.seq && !deletes).length;
    await this.store(channel, { seq: last.seq, epoch: last.epoch, time: last.time, ends: last.ends, posts });
  }

  close(): void {
    this.watch.close();
    this.saved.close();
    this.previews.close();
  }

  private async store(channel: string, marker: Marker): Promise<void> {
    this.use(channel, marker);
    await this.client.setState(`private/${this.user}`, `read/${channel}`, JSON.stringify(marker));
    this.view.redraw();
  }

  private marker(channel: string): Marker {
    return this.markers.get(channel) ?? NOTHING_READ;
  }

  private use(channel: string, marker: Marker): void {
    this.markers.set(channel, marker);
    // The watch answers with a reset if the marker lies among messages that the network has lost.
    this.watch.mark(channel, marker);
  }

  /** Takes the markers that have been saved since the last call, by any device. */
  private takeSaved(): void {
    for (const [channel, taken] of this.taken) {
      const saved = this.saved.text(`read/${channel}`, { user: this.user });
      if (saved && saved !== taken) this.use(channel, JSON.parse(saved));
      this.taken.set(channel, saved);
    }
    this.view.redraw();
  }

  private async hear(event: WatchEvent): Promise<void> {
    const { channel } = event;
    if (event.kind === "head") this.heads.set(channel, event.head);
    if (event.kind === "head") this.previews.take(event.head);
    if (event.kind === "ended") this.previews.remove(channel);
    if (event.kind === "online") this.online.set(channel, event.count);
    if (event.kind === "ended") this.heads.delete(channel);
    if (event.kind === "reset" && event.marker.seq < this.marker(channel).seq) await this.store(channel, event.marker);
    this.view.redraw();
  }
}
