import type { Client, Head, Post, Watch, WatchEvent } from "@shardline/client";
import { ReadMarker } from "./marker.js";
import { Previews } from "./previews.js";
import { RoamingMarkers } from "./roaming-markers.js";
import type { Timeline } from "./timeline.js";
import { REOPEN_MS, type View } from "./view.js";

/** Each channel's head, preview, unread count and online count. All of a user's devices share the read markers. */
export class Sidebar {
  readonly heads = new Map<string, Head>();
  readonly previews: Previews;
  private readonly counts = new Map<string, number>();
  private readonly markers = new Map<string, ReadMarker>();
  private readonly saved: RoamingMarkers;
  private readonly watch: Watch;
  private readonly stopListening: (() => void)[];
  private readonly reopenings = new Map<string, ReturnType<typeof setTimeout>>();

  constructor(
    private readonly client: Client,
    user: string,
    private readonly view: View,
  ) {
    const onSaved: View = { redraw: () => this.update(), showError: (error) => view.showError(error) };
    this.previews = new Previews(client, view);
    this.saved = new RoamingMarkers(client, `private/${user}`, { user, prefix: "read/" }, onSaved);
    this.watch = client.watch([], (event) => this.hear(event), { preview: true, online: true });
    this.stopListening = [client.on("post", (post) => this.passOwn(post)), client.on("status", () => this.update())];
  }

  async open(channels: string[]): Promise<void> {
    await this.saved.entries.read();
    this.add(channels);
  }

  add(channels: string[]): void {
    this.watch.add(channels);
    for (const channel of channels) if (!this.markers.has(channel)) this.markers.set(channel, new ReadMarker(0, 0));
    this.update(channels);
  }

  unread(channel: string): number {
    return this.heads.has(channel) ? (this.markers.get(channel)?.unread ?? 0) : 0;
  }

  online(channel: string): number | undefined {
    return this.client.status.state === "connected" ? this.counts.get(channel) : undefined;
  }

  /** Marks all of the timeline as read. It does nothing while that does not reach the head, so call it at each redraw. */
  markRead({ channel, records, expiredThrough }: Timeline): void {
    const [head, marker] = [this.heads.get(channel), this.markers.get(channel)];
    const last = records.at(-1)?.seq ?? expiredThrough;
    const lacksAfter = (seq: number) => (records[0]?.seq ?? last + 1) > Math.max(seq, expiredThrough) + 1;
    if (!head || !marker || head.seq > last || last <= marker.seq || lacksAfter(head.seq)) return;
    const rows = records.filter(({ deletes }) => !deletes);
    marker.pass({ head: last, expiredThrough, messages: records, rows, lacksAfter });
    this.update([channel]);
  }

  close(): void {
    for (const stop of this.stopListening) stop();
    for (const timer of this.reopenings.values()) clearTimeout(timer);
    for (const part of [this.watch, this.saved.entries, this.previews]) part.close();
    this.markers.clear();
  }

  private passOwn({ channel, state, writes, deletes, saved }: Post): void {
    if (state !== "saved" || writes || deletes) return;
    void saved.then((receipt) => {
      this.markers.get(channel)?.passOwn(receipt);
      this.update([channel]);
    });
  }

  private update(channels = [...this.markers.keys()]): void {
    if (this.client.status.state === "closed") return;
    for (const channel of channels) {
      const marker = this.markers.get(channel);
      if (!marker) continue;
      this.saved.share(channel, marker);
      // The watch answers with a reset if the marker lies among messages that the network has lost.
      if (marker.place) this.watch.mark(channel, marker.place);
      marker.recountIfDue(this.client, channel, () => this.update([channel]));
    }
    this.view.redraw();
  }

  private hear(event: WatchEvent): void {
    const { channel } = event;
    const marker = this.markers.get(channel);
    if (event.kind === "head") {
      this.heads.set(channel, event.head);
      this.previews.take(event.head);
      marker?.takeHead(event.head);
    }
    if (event.kind === "online") this.counts.set(channel, event.count);
    if (event.kind === "reset") marker?.resetTo(event.marker, event.marker.posts);
    if (event.kind === "ended") {
      for (const known of [this.heads, this.counts]) known.delete(channel);
      this.previews.remove(channel);
      const timer = setTimeout(() => this.add([channel]), REOPEN_MS);
      this.reopenings.set(channel, timer);
    }
    this.update([channel]);
  }
}
