import type { Client, Message, Status, Watch, WatchEvent } from "@shardline/client";
import { ReadMarker } from "../../examples/chat-app/src/marker.js";
import { recall, remember } from "../../examples/chat-app/src/memory.js";
import { Previews } from "../../examples/chat-app/src/previews.js";
import { RoamingMarkers } from "../../examples/chat-app/src/roaming-markers.js";
import type { Unsent } from "../../examples/chat-app/src/unsent.js";
import { CatchUpBar } from "./catch-up.js";
import { ChannelList, markersChannelOf } from "./channel-list.js";
import { formatChannels, type MarkedChannel, parseChannels } from "./channels.js";
import { Composer } from "./composer.js";
import { arrange, count, describe, find, html, onSubmit } from "./dom.js";
import { withdrawUnsentNotice } from "./name.js";
import { notify, withdraw } from "./notice.js";
import { Room, SCREENFUL } from "./room.js";
import { unsent } from "./stranded.js";
import { Timeline } from "./timeline.js";

const NEAR_EDGE_PX = 120;
const REWATCH_MS = 10_000;
const MOST_LEFT = 100;

/** The scroller is reversed: 0 is the bottom, and scrolling up goes below it. */
const isScrolledUp = () => find("#scroller").scrollTop < -NEAR_EDGE_PX;

const PREVIEW_LETTERS = 160;

const lineOf = ({ user, text = "…" }: { user: string; text?: string }) => `${user}: ${text.slice(0, PREVIEW_LETTERS)}`;

/** Nothing tells how many of the earlier records are deletions. */
const summary = ({ rows, hasEarlier }: Room) =>
  hasEarlier ? `${rows.length.toLocaleString("en")}+ messages` : count(rows.length, "message");

/** The channel list and the open room. */
export class Chat {
  private readonly rooms = new Map<string, Room>();
  private readonly tabs = new Map<Room, HTMLElement>();
  private readonly timeline: Timeline;
  private readonly list: ChannelList;
  private readonly roaming: RoamingMarkers;
  private readonly composer: Composer;
  private readonly previews: Previews;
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
  /** Why the last channel that was asked for could not be opened. */
  private joinProblem?: unknown;
  /** The channels that were left last, which are still read as far if they are joined again. */
  private left: MarkedChannel[];
  private readonly catchUp = new CatchUpBar();

  constructor(
    private readonly client: Client,
    private readonly user: string,
    /** The key in localStorage for the joined channels and how far each has been read. */
    private readonly memoryKey: string,
    texts: Unsent,
  ) {
    const redraw = () => this.changed();
    this.timeline = new Timeline(user, client, texts, redraw);
    // The status line and the rows say what is held up.
    const quiet = { redraw, showError() {} };
    this.previews = new Previews(client, quiet);
    this.list = new ChannelList(memoryKey);
    this.roaming = new RoamingMarkers(client, markersChannelOf(user), { user }, quiet);
    this.left = recall(`left ${memoryKey}`, parseChannels) ?? [];
    this.composer = new Composer(client, user, texts);
    this.watch = client.watch([], (event) => this.takeWatched(event), { preview: true, online: true });
  }

  async start(): Promise<void> {
    const { client } = this;
    const channels = this.list.load();
    client.on("status", (status) => this.showStatus(status));
    client.on("progress", (progress) => this.open && this.catchUp.show(progress, this.open));
    client.on("post", (post) => {
      if (!post.writes) this.rooms.get(post.channel)?.track(post);
      if (unsent(client) === 0) withdrawUnsentNotice();
      this.changed();
    });
    const stored = await Promise.all(channels.map(({ name }) => client.stored(name, SCREENFUL)));
    for (const [i, { name, marker }] of channels.entries()) this.join(name, marker, stored[i] ?? []);
    this.listen();
    this.roaming.entries.refresh();
    document.addEventListener("visibilitychange", () => this.changed());
    this.list.onOtherTabsChange((joined) => this.followOtherTab(joined));
    for (const control of document.querySelectorAll(":disabled")) control.removeAttribute("disabled");
    this.showStatus(client.status);
    const first = channels[0]?.name ?? "general";
    await this.enter(new URLSearchParams(location.search).get("channel") || first).catch(async (error) => {
      await this.enter(first);
      this.refuseJoin(error);
    });
  }

  private refuseJoin(problem: unknown): void {
    this.joinProblem = problem;
    notify(problem);
  }

  private lastMarker(name: string): ReadMarker {
    return this.left.find((channel) => channel.name === name)?.marker ?? new ReadMarker(0, 0);
  }

  private join(name: string, marker: ReadMarker, stored: Message[]): Room {
    const { client } = this;
    const room = new Room(name, marker, client, this.user, () => this.changed());
    this.watchRoom(room);
    for (const post of client.outbox) if (post.channel === name && !post.writes) room.posts.set(post.key, post);
    room.takeStored(stored);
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
  private followOtherTab(channels: MarkedChannel[]): void {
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

  private async enter(name: string): Promise<void> {
    const room = this.rooms.get(name) ?? (await this.load(name, this.lastMarker(name)));
    withdraw(this.joinProblem);
    if (this.open !== room) {
      this.open?.unfollow();
      this.open = room;
      this.catchUp.clear();
      void this.showNewest();
      room.follow();
    }
    const url = new URL(location.href);
    url.searchParams.set("channel", name);
    history.replaceState(null, "", url);
    find("#scroller").scrollTop = 0;
    this.render();
    this.tabs.get(room)?.scrollIntoView({ block: "nearest", inline: "nearest" });
    this.composer.open(name);
  }

  /** Its unsent posts are still sent. */
  private async leave(room: Room): Promise<void> {
    const next = [...this.rooms.keys()].find((name) => name !== room.name);
    if (next === undefined) return;
    const { name, marker } = room;
    marker.head = undefined;
    this.left = [...this.left.filter((channel) => channel.name !== name), { name, marker }].slice(-MOST_LEFT);
    remember(`left ${this.memoryKey}`, formatChannels(this.left));
    this.drop(room);
    await Promise.all([room.leave(), this.enter(next)]);
  }

  private drop(room: Room): void {
    room.sweep.stop();
    room.notes.close();
    this.previews.remove(room.name);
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
      this.enter(channel.value.replace(/^[\s#]+/, "").trim()).catch((error) => this.refuseJoin(error));
      channel.value = "";
    });
    find("#toggle").addEventListener("click", () =>
      this.state === "offline" ? client.connect() : client.disconnect(),
    );
    find("#leave").addEventListener("click", () => this.open && this.leave(this.open).catch(notify));
    find("#earlier").addEventListener("click", earlier);
    scroller.addEventListener("scroll", () => {
      if (!this.open) return;
      if (this.open.browsing && !isScrolledUp()) this.changed();
      this.open.browsing = isScrolledUp();
      if (scroller.scrollHeight + scroller.scrollTop - scroller.clientHeight < NEAR_EDGE_PX) void earlier();
    });
  }

  private showStatus({ state, error }: Status): void {
    if (state === "connecting" && this.state !== state) void this.showNewest();
    if (error || this.troubled) notify(error);
    this.troubled = error !== undefined;
    this.state = state;
    const label = find("#state");
    label.textContent = label.dataset.state = state;
    find("#toggle").textContent = state === "offline" ? "Go online" : "Go offline";
    this.changed();
  }

  /** Asked before the link is up, so that it leaves with the first frames and comes ahead of the catch-up. */
  private async showNewest(): Promise<void> {
    const { open } = this;
    if (!open) return;
    // If the link stays down this fails, which is harmless: the subscription brings the same messages.
    const page = await this.client.history(open.name, { limit: SCREENFUL }).catch(() => undefined);
    // They would take the place of what the reader has scrolled up to.
    if (page && !open.keepsOld) open.takeNewest(page);
  }

  private watchRoom(room: Room | undefined): void {
    if (!room) return;
    this.watch.add(room.name);
    this.mark(room);
  }

  private mark({ name, marker: { place } }: Room): void {
    if (place) this.watch.mark(name, place);
  }

  private takeWatched(event: WatchEvent): void {
    const { channel } = event;
    const room = this.rooms.get(channel);
    if (event.kind === "head" && room) {
      room.marker.takeHead(event.head);
      this.previews.take(event.head);
    }
    if (event.kind === "reset") {
      room?.marker.resetTo(event.marker, event.marker.posts);
      room?.sweep.forget();
    }
    if (event.kind === "ended") this.previews.remove(channel);
    if (event.kind === "ended") setTimeout(() => this.watchRoom(this.rooms.get(channel)), REWATCH_MS);
    if ("error" in event) this.heldUp.set(channel, event.error);
    else if (event.kind === "online") this.online.set(channel, event.count);
    else this.heldUp.delete(channel);
    this.changed();
  }

  changed(): void {
    if (document.hidden) this.shareWhileHidden();
    this.frame ||= requestAnimationFrame(() => {
      this.frame = 0;
      this.render();
    });
  }

  /** A hidden tab gets no frames. It leaves the list of channels alone, of which it may have an old copy. */
  private shareWhileHidden(): void {
    for (const room of this.rooms.values()) {
      if (room === this.open || room.marker.own.length > 0) this.roaming.share(room.name, room.marker);
    }
  }

  private render(): void {
    const { open } = this;
    if (!open) return;
    const reading = isScrolledUp() ? undefined : open;
    reading?.marker.pass(reading);
    const rooms = [...this.rooms.values()];
    for (const { name, marker } of rooms) this.roaming.share(name, marker);
    if (this.loading === 0) this.list.save(rooms);
    for (const room of rooms) {
      this.mark(room);
      if (room !== reading) room.marker.recountIfDue(this.client, room.name, () => this.changed());
      if (room !== open) room.sweepIfDue();
    }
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
  }

  private tab(room: Room): HTMLElement {
    let tab = this.tabs.get(room);
    if (!tab) {
      tab = html("li", {}, html("button", { type: "button" }, html("bdi", {}, room.name)));
      tab.addEventListener("click", () => void this.enter(room.name));
      this.tabs.set(room, tab);
    }
    const [{ unread, exact }, trouble] = [room.marker, this.heldUp.get(room.name)];
    const preview = this.previews.of(room.name);
    tab.title = trouble ? describe(trouble) : "";
    tab.firstElementChild?.setAttribute(
      "data-preview",
      trouble || room.sweep.running ? "Not up to date" : preview ? lineOf(preview) : "",
    );
    tab.ariaCurrent = String(room === this.open);
    if (unread > 0) tab.dataset.unread = unread.toLocaleString("en") + (exact ? "" : "+");
    else if (exact || room === this.open) delete tab.dataset.unread;
    else tab.dataset.unread = "?";
    return tab;
  }
}
