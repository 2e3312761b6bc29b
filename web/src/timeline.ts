import type { Client, Message, Post } from "@shardline/client";
import { annotate } from "./annotation-view.js";
import { Annotations } from "./annotations.js";
import { arrange, count, describe, find, html } from "./dom.js";
import { notify } from "./notice.js";
import type { Refusal, Refused } from "./refused.js";
import type { Room } from "./room.js";

const COLOURS = 6;
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const clock = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const calendar = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

const marks: Record<Post["state"], string> = {
  queued: "◌ in the outbox",
  sending: "◌ sending",
  waiting: "◌ trying again",
  saved: "✓ saved",
  failed: "✕ not sent",
};

function body(payload: Uint8Array): HTMLElement {
  try {
    return html("p", { class: "text", dir: "auto" }, decoder.decode(payload));
  } catch {
    return html("p", { class: "text binary" }, `${payload.length} bytes that are not text`);
  }
}

function stamp(time: number): HTMLElement {
  const date = new Date(time);
  const format = date.toDateString() === new Date().toDateString() ? clock : calendar;
  return html("time", { datetime: date.toISOString() }, format.format(date));
}

function recovered(): HTMLElement {
  const title = "This message was sent earlier, and was saved again after an outage.";
  return html("span", { class: "recovered", title }, "recovered");
}

function row(user: string, content: HTMLElement, ...details: HTMLElement[]): HTMLElement {
  const letters = [...user];
  const colour = letters.reduce((sum, letter) => sum + (letter.codePointAt(0) ?? 0), 0) % COLOURS;
  const avatar = html("span", { class: `avatar colour-${colour}`, "aria-hidden": "true" }, letters[0] ?? "");
  const heading = html("header", {}, html("bdi", {}, user), ...details, html("span", { class: "mark" }));
  return html("li", {}, avatar, heading, content);
}

function mark(item: HTMLElement, state: Post["state"], detail = ""): HTMLElement {
  const label = item.querySelector(".mark");
  item.dataset.state = state;
  if (label && label.textContent !== marks[state] + detail) label.textContent = marks[state] + detail;
  return item;
}

function showDeletion(item: HTMLElement, deletion: Post | undefined): void {
  const button = item.querySelector<HTMLButtonElement>(".delete");
  const failed = deletion?.state === "failed";
  const state = failed ? `Not deleted: ${deletion.error?.message}. Try again` : deletion ? "Deleting…" : "Delete";
  const label = button?.ariaPressed === "true" ? "Delete for everyone?" : state;
  if (button && button.textContent !== label)
    Object.assign(button, { textContent: label, disabled: !!deletion && !failed });
}

/** What there is above the first message that is shown. */
function describeTop({ loaded, hasEarlier, earlierProblem, expiredThrough }: Room): string {
  if (!loaded) return "This channel has not loaded yet. Its messages will show when the network answers.";
  if (hasEarlier) return earlierProblem ? `Earlier messages did not load: ${describe(earlierProblem)}.` : "";
  if (expiredThrough > 0) return `${count(expiredThrough, "earlier message")} expired.`;
  return "This is the beginning of the channel.";
}

/** The list of the open room's messages. */
export class Timeline {
  private readonly rows = new WeakMap<Message | Post | Refusal, HTMLElement>();
  private annotations?: Annotations;

  constructor(
    private readonly user: string,
    private readonly client: Client,
    private readonly refused: Refused,
    private readonly changed: () => void,
  ) {}

  render(room: Room): void {
    const posts = [...room.posts.values()];
    const deletions = new Map(posts.map((post) => [post.deletes, post]));
    const annotations = () => this.annotationsOf(room);
    if (room.loaded) void annotations().cover(room.rows);
    const saved = room.rows.map((message) => {
      const item = this.rowOf(message, () => this.savedRow(room, message));
      if (message.deleted) return item;
      showDeletion(item, deletions.get(message.id));
      annotate(item, message, message.user === this.user, annotations);
      const bridges = room.savedBy.get(message.key)?.join(", ");
      return message.sender === this.client.identity ? mark(item, "saved", bridges && ` by ${bridges}`) : item;
    });
    const pending = posts
      .filter(({ deletes }) => !deletes)
      .map((post) => {
        const item = this.rowOf(post, () => row(this.user, body(post.payload)));
        return mark(item, post.state, post.error ? `: ${describe(post.error)}` : "");
      });
    arrange(find("#messages"), [...saved, ...this.refusedRows(room), ...pending]);
    const earlier = room.loadingEarlier ? "Loading…" : "Earlier messages";
    Object.assign(find("#earlier"), { hidden: !room.hasEarlier, textContent: earlier });
    const top = describeTop(room);
    Object.assign(find("#beginning"), { hidden: !top, textContent: top });
    const stopped = room.stopped ? `New messages are held up: ${describe(room.stopped)}` : "";
    Object.assign(find("#stopped"), { hidden: !room.stopped, textContent: stopped });
  }

  /** Only the open room's are followed. */
  private annotationsOf({ name }: Room): Annotations {
    if (this.annotations?.channel === name) return this.annotations;
    this.annotations?.close();
    this.annotations = new Annotations(name, this.user, this.client, this.changed);
    return this.annotations;
  }

  private refusedRows({ name, messages }: Room): HTMLElement[] {
    const { refused } = this;
    refused.noteShown(messages);
    const elsewhere = refused.describeOutside(name);
    Object.assign(find("#refused"), { hidden: !elsewhere, textContent: elsewhere });
    return refused.in(name).map((refusal) => {
      const doubt = refusal.maybeSaved ? ", unless an earlier try got through" : "";
      const reason = refusal.reason ? `: ${refusal.reason}` : "";
      const warning = refused.stored ? "" : " (copy it, since this browser cannot keep it)";
      const item = this.rowOf(refusal, () => this.refusedRow(refusal));
      return mark(item, "failed", doubt + reason + warning);
    });
  }

  private refusedRow(refusal: Refusal): HTMLElement {
    const item = row(this.user, html("p", { class: "text", dir: "auto" }, refusal.text));
    const retry = html("button", { type: "button", class: "choice" }, "Retry");
    const dismiss = html("button", { type: "button", class: "choice" }, "Dismiss");
    retry.addEventListener("click", () => {
      notify(undefined);
      this.refused.retry(refusal).catch(notify);
    });
    dismiss.addEventListener("click", () => {
      this.refused.dismiss(refusal);
      this.changed();
    });
    item.querySelector("header")?.append(retry, dismiss);
    return item;
  }

  private savedRow(room: Room, { id, user, time, payload, deleted, lost, firstId }: Message): HTMLElement {
    const why = lost ? "This message was lost." : "This message was deleted.";
    const content = deleted ? html("p", { class: "text deleted" }, why) : body(payload);
    const item = row(user, content, stamp(time), ...(firstId ? [recovered()] : []));
    if (deleted || user !== this.user) return item;
    const button = html("button", { type: "button", class: "delete" });
    const arm = (armed: boolean) => {
      button.ariaPressed = String(armed);
      this.changed();
    };
    // Rows move under the pointer as messages come and go, so one click may be meant for another.
    button.addEventListener("click", () => {
      const armed = button.ariaPressed === "true";
      if (armed) room.delete(id).then(notify, notify);
      else button.focus();
      arm(!armed);
    });
    button.addEventListener("blur", () => arm(false));
    item.querySelector("header")?.append(button);
    return item;
  }

  private rowOf(item: Message | Post | Refusal, build: () => HTMLElement): HTMLElement {
    const element = this.rows.get(item) ?? build();
    this.rows.set(item, element);
    return element;
  }
}
