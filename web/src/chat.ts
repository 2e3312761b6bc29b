import type { Client, Message, Preview, Status, Watch, WatchEvent } from "@shardline/client";
import { CatchUpBar } from "./catch-up.js";
import { ChannelList, type Joined } from "./channel-list.js";
import { Composer } from "./composer.js";
import { arrange, count, find, html, onSubmit } from "./dom.js";
import { ReadMarker } from "./marker.js";
import { withdrawUnsentNotice } from "./name.js";
import { notify } from "./notice.js";
import { RoamingMarkers, unsent } from "./roaming-markers.js";
import { Room, SCREENFUL } from "./room.js";
import { Timeline } from "./timeline.js";

const NEAR_EDGE_PX = 120;
const REWATCH_MS = 10_000;

const lineOf = ({ user, payload }: Preview) => `${user}: ${new TextDecoder().decode(payload)}`;

/** Nothing tells how many of the earlier records are deletions. */
const summary = ({ rows, hasEarlier }: Room) =>
  hasEarlier ? `${rows.length.toLocaleString("en")}+ messages` : count(rows.length, "message");

/** The channel list and the open room. */
export class Chat {
  private readonly rooms = new Map<string, Room>();
  private readonly tabs = new Map<Room, HTMLElement>();
  private readonly timeline: Timeline;
  private readonly roaming: RoamingMarkers;
  private readonly composer: Composer;
  private readonly watch: Watch;
  /** Why each of these channels' counts may be old. */
  private readonly heldUp = new Map<string, Error>();
  private readonly online = new Map<string, number>();
  private open?: Room;
  private frame = 0;
  /** How many joined channels have no room yet. */
  private loading = 0;
  private state?: Status["state"];
  /** The notice is about the connection, and goes with its cause. */
  private troubled = false;
  private readonly list: ChannelList;

  constructor(
    private readonly client: Client,
    user: string,
    /** The key in localStorage for the joined channels and how far each has been read. */
    memoryKey: string,
  ) {
    this.list = new ChannelList(memoryKey);
    this.timeline = new Timeline(user, client, () => this.changed());
    this.roaming = new RoamingMarkers(client, user, () => this.changed());
    this.composer = new Composer(client, user);
    this.watch = client.watch([], (event) => this.takeWatched(event), { preview: true, online: true });
  }

  async start(): Promise<void> {
    const { client } = this;
    const [channels, bar] = [this.list.load(), new CatchUpBar()];
    const delivered = () => [...this.rooms.values()].reduce((sum, room) => sum + room.delivered, 0);
    client.on("status", (status) => this.showStatus(status));
    client.on("progress", (progress) => bar.show(progress, delivered()));
    client.on("post", (post) => {
      if (!post.writes) this.rooms.get(post.channel)?.track(post);
      if (unsent(client) === 0) withdrawUnsentNotice();
      this.changed();
    });
    const stored = await Promise.all(channels.map(({ name }) => client.stored(name, SCREENFUL)));
    for (const [i, { name, marker }] of channels.entries()) this.join(name, marker, stored[i] ?? []);
    this.listen();
    void this.roaming.follow();
    this.list.onOtherTabsChange((joined) => this.followOtherTab(joined));
    for (const control of document.querySelectorAll(":disabled")) control.removeAttribute("disabled");
    this.showStatus(client.status);
    const first = channels[0]?.name ?? "general";
    await this.enter(new URLSearchParams(location.search).get("channel") || first).catch(async (error) => {
      await this.enter(first);
      notify(error);
    });
  }

  private join(name: string, marker: ReadMarker, stored: Message[]): Room {
    const { client } = this;
    const room = new Room(name, marker, client, () => this.changed());
    this.watchRoom(room);
    for (const post of client.outbox) if (post.channel === name && !post.writes) room.posts.set(post.key, post);
    room.merge(stored);
    this.rooms.set(name, room);
    return room;
  }

  private async load(name: string, marker: ReadMarker): Promise<Room> {
    this.loading++;
    const stored = await this.client.stored(name, SCREENFUL).finally(() => this.loading--);
    this.changed();
    return this.rooms.get(name) ?? this.join(name, marker, stored);
  }

  /** A channel that is open here stays joined. */
  private followOtherTab(channels: Joined[]): void {
    for (const room of this.rooms.values()) {
      if (room !== this.open && !channels.some(({ name }) => name === room.name)) this.drop(room);
    }
    for (const { name, marker } of channels) {
      const room = this.rooms.get(name);
      if (room) room.marker.catchUpWith(marker);
      else this.load(name, marker).catch(notify);
    }
    this.changed();
  }

  private watchRoom(room?: Room): void {
    if (!room) return;
    this.watch.add(room.name);
    this.mark(room);
  }

  private mark({ name, marker: { place } }: Room): void {
    if (place) this.watch.mark(name, place);
  }

  private async enter(name: string): Promise<void> {
    const room = this.rooms.get(name) ?? (await this.load(name, new ReadMarker(0, 0)));
    if (!this.troubled) notify(undefined);
    if (this.open !== room) {
      this.open?.unfollow();
      this.open = room;
      void this.showNewest();
      room.follow();
    }
    const url = new URL(location.href);
    url.searchParams.set("channel", name);
    history.replaceState(null, "", url);
    this.render();
    find("#scroller").scrollTop = 0;
    this.composer.open(name);
  }

  /** Its unsent posts are still sent. */
  private async leave(room: Room): Promise<void> {
    const next = [...this.rooms.keys()].find((name) => name !== room.name);
    if (next === undefined) return;
    this.drop(room);
    await Promise.all([room.leave(), this.enter(next)]);
  }

  private drop(room: Room): void {
    this.rooms.delete(room.name);
    this.tabs.delete(room);
    this.heldUp.delete(room.name);
    this.online.delete(room.name);
    this.watch.remove(room.name);
  }

  private listen(): void {
    const { client } = this;
    const channel = find<HTMLInputElement>("#join input");
    const scroller = find("#scroller");
    const earlier = () => {
      if (this.open?.hasEarlier) this.open.browsing = true;
      return this.open?.loadEarlier();
    };
    onSubmit("#join", () => {
      // The list shows each name after a #, so people type one.
      this.enter(channel.value.replace(/^[\s#]+/, "").trim()).catch(notify);
      channel.value = "";
    });
    find("#toggle").addEventListener("click", () =>
      this.state === "offline" ? client.connect() : client.disconnect(),
    );
    find("#leave").addEventListener("click", () => this.open && this.leave(this.open).catch(notify));
    find("#earlier").addEventListener("click", earlier);
    // The scroller is reversed: 0 is the bottom, and scrolling up goes below it.
    scroller.addEventListener("scroll", () => {
      if (!this.open) return;
      this.open.browsing = scroller.scrollTop < -NEAR_EDGE_PX;
      if (scroller.scrollHeight + scroller.scrollTop - scroller.clientHeight < NEAR_EDGE_PX) void earlier();
    });
  }

  private showStatus({ state, error }: Status): void {
    if (state === "connecting" && this.state !== state) void this.showNewest();
    if (error || this.troubled) notify(error);
    this.troubled = error !== undefined;
    this.state = state;
    this.changed();
    const label = find("#state");
    label.textContent = label.dataset.state = state;
    find("#toggle").textContent = state === "offline" ? "Go online" : "Go offline";
  }

  /** Asked before the link is up, so that it leaves with the first frames and comes ahead of the catch-up. */
  private async showNewest(): Promise<void> {
    const { open } = this;
    if (!open) return;
    // If the link stays down this fails, which is harmless: the subscription brings the same messages.
    const page = await this.client.history(open.name, { limit: SCREENFUL }).catch(() => undefined);
    // They would take the place of what the reader has scrolled up to.
    if (page && !open.browsing) open.merge(page.messages);
  }

  private takeWatched(event: WatchEvent): void {
    const { channel } = event;
    if (event.kind === "head") this.rooms.get(channel)?.marker.takeHead(event.head);
    if (event.kind === "reset") this.rooms.get(channel)?.marker.resetTo(event.marker, event.marker.posts);
    if (event.kind === "ended") setTimeout(() => this.watchRoom(this.rooms.get(channel)), REWATCH_MS);
    if ("error" in event) this.heldUp.set(channel, event.error);
    else if (event.kind === "online") this.online.set(channel, event.count);
    else this.heldUp.delete(channel);
    this.changed();
  }

  private changed(): void {
    this.frame ||= requestAnimationFrame(() => {
      this.frame = 0;
      this.render();
    });
  }

  private render(): void {
    const { open } = this;
    if (!open) return;
    open.marker.pass(open);
    const rooms = [...this.rooms.values()];
    for (const { name, marker } of rooms) this.roaming.share(name, marker);
    if (this.loading === 0) this.list.save(rooms);
    for (const room of rooms) this.mark(room);
    arrange(
      find("#channels"),
      rooms.map((room) => this.tab(room)),
    );
    find("#title").textContent = open.name;
    find("#summary").textContent = open.loaded ? summary(open) : "not loaded";
    const online = this.state === "connected" && !this.heldUp.has(open.name) ? this.online.get(open.name) : undefined;
    find("#online").textContent = online ? `${online.toLocaleString("en")} online` : "";
    find("#leave").hidden = rooms.length < 2;
    this.timeline.render(open);
    if (open.wantsEarlier) void open.loadEarlier();
    for (const room of rooms) if (room !== open) void room.countUnread();
  }

  private tab(room: Room): HTMLElement {
    let tab = this.tabs.get(room);
    if (!tab) {
      tab = html("li", {}, html("button", { type: "button" }, html("bdi", {}, room.name)));
      tab.addEventListener("click", () => void this.enter(room.name));
      this.tabs.set(room, tab);
    }
    const [{ unread, exact, head }, trouble] = [room.marker, this.heldUp.get(room.name)];
    tab.title = trouble?.message ?? "";
    tab.firstElementChild?.setAttribute(
      "data-preview",
      trouble ? "Not up to date" : head?.preview ? lineOf(head.preview) : "",
    );
    tab.ariaCurrent = String(room === this.open);
    if (unread > 0) tab.dataset.unread = unread.toLocaleString("en") + (exact ? "" : "+");
    else if (exact) delete tab.dataset.unread;
    else tab.dataset.unread = "?";
    return tab;
  }
}
