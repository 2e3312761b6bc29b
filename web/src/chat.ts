import type { Client, Message, Preview, Progress, Status, Watch, WatchEvent } from "@shardline/client";
import { Composer } from "./composer.js";
import { arrange, count, find, html, onSubmit } from "./dom.js";
import { ReadMarker } from "./marker.js";
import { recall, remember } from "./memory.js";
import { notify } from "./notice.js";
import { Room, SCREENFUL } from "./room.js";
import { Timeline } from "./timeline.js";

const FIRST_CHANNELS = ["general", "garden-club", "book-swap", "bike-repair"];
const NEAR_EDGE_PX = 120;
const REWATCH_MS = 10_000;
const CAUGHT_UP_SHOWN_MS = 4000;

function parseChannels(text: string): { name: string; marker: ReadMarker }[] {
  const channels: [name: string, seq: number, posts?: number][] = JSON.parse(text);
  return channels
    .filter(([name, seq]) => typeof name === "string" && Number.isInteger(seq))
    .map(([name, seq, posts]) => ({ name, marker: new ReadMarker(seq, Number.isInteger(posts) ? posts : undefined) }));
}

const lineOf = ({ user, payload }: Preview) => `${user}: ${new TextDecoder().decode(payload)}`;

/** Nothing tells how many of the earlier records are deletions. */
const summary = ({ rows, hasEarlier }: Room) =>
  hasEarlier ? `${rows.length.toLocaleString("en")}+ messages` : count(rows.length, "message");

/** The channel list and the open room. */
export class Chat {
  private readonly rooms = new Map<string, Room>();
  private readonly tabs = new Map<Room, HTMLElement>();
  private readonly timeline: Timeline;
  private readonly composer: Composer;
  private readonly watch: Watch;
  /** Why each of these channels' counts may be old. */
  private readonly heldUp = new Map<string, Error>();
  private open?: Room;
  private frame = 0;
  private state?: Status["state"];
  /** The notice is about the connection, and goes with its cause. */
  private troubled = false;
  private hideProgress?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly client: Client,
    user: string,
    /** The key in localStorage for the joined channels and how far each has been read. */
    private readonly memoryKey: string,
  ) {
    this.timeline = new Timeline(user, client.identity, () => this.changed());
    this.composer = new Composer(client, user);
    this.watch = client.watch([], (event) => this.takeWatched(event), { preview: true });
  }

  async start(): Promise<void> {
    const { client } = this;
    const channels =
      recall(this.memoryKey, parseChannels) ?? FIRST_CHANNELS.map((name) => ({ name, marker: new ReadMarker(0, 0) }));
    client.on("status", (status) => this.showStatus(status));
    client.on("progress", (progress) => this.showProgress(progress));
    client.on("post", (post) => {
      this.rooms.get(post.channel)?.track(post);
      this.changed();
    });
    const stored = await Promise.all(channels.map(({ name }) => client.stored(name, SCREENFUL)));
    for (const [i, { name, marker }] of channels.entries()) this.join(name, marker, stored[i] ?? []);
    this.listen();
    for (const control of document.querySelectorAll(":disabled")) control.removeAttribute("disabled");
    this.showStatus(client.status);
    const first = channels[0]?.name ?? "general";
    await this.enter(new URLSearchParams(location.search).get("channel") || first).catch((error) => {
      notify(error);
      return this.enter(first);
    });
  }

  private join(name: string, marker: ReadMarker, stored: Message[]): Room {
    const { client } = this;
    const room = new Room(name, marker, client, () => this.changed());
    this.watch.add(name);
    for (const post of client.outbox) if (post.channel === name) room.posts.set(post.key, post);
    room.merge(stored);
    this.rooms.set(name, room);
    return room;
  }

  private async enter(name: string): Promise<void> {
    const room =
      this.rooms.get(name) ?? this.join(name, new ReadMarker(0, 0), await this.client.stored(name, SCREENFUL));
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
    this.rooms.delete(room.name);
    this.tabs.delete(room);
    this.heldUp.delete(room.name);
    this.watch.remove(room.name);
    await Promise.all([room.leave(), this.enter(next)]);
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
    if (event.kind === "ended") setTimeout(() => this.rooms.has(channel) && this.watch.add(channel), REWATCH_MS);
    if ("error" in event) this.heldUp.set(channel, event.error);
    else this.heldUp.delete(channel);
    this.changed();
  }

  private showProgress({ done, total }: Progress): void {
    const bar = find("#catch-up");
    bar.hidden = total === 0;
    find("#catch-up span").textContent =
      done < total
        ? `Catching up: ${done.toLocaleString("en")} of ${count(total, "message")}`
        : `Caught up on ${count(total, "message")}`;
    Object.assign(find<HTMLProgressElement>("#catch-up progress"), { max: total || 1, value: done });
    clearTimeout(this.hideProgress);
    if (done === total) this.hideProgress = setTimeout(() => Object.assign(bar, { hidden: true }), CAUGHT_UP_SHOWN_MS);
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
    remember(this.memoryKey, JSON.stringify(rooms.map(({ name, marker }) => [name, marker.seq, marker.posts])));
    arrange(
      find("#channels"),
      rooms.map((room) => this.tab(room)),
    );
    find("#title").textContent = open.name;
    find("#summary").textContent = open.loaded ? summary(open) : "not loaded";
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
    const [{ unread, head }, trouble] = [room.marker, this.heldUp.get(room.name)];
    tab.title = trouble?.message ?? "";
    tab.firstElementChild?.setAttribute(
      "data-preview",
      trouble ? "Not up to date" : head?.preview ? lineOf(head.preview) : "",
    );
    tab.ariaCurrent = String(room === this.open);
    if (unread > 0) tab.dataset.unread = unread.toLocaleString("en");
    else delete tab.dataset.unread;
    return tab;
  }
}
