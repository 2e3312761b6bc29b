import type { Client, Message, Post } from "@shardline/client";
import type { Text, Unsent } from "../../examples/chat-app/src/unsent.js";
import { AnnotationView } from "./annotation-view.js";
import { arrange, button, count, describe, find, html, setText } from "./dom.js";
import { notify } from "./notice.js";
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

function mark(item: HTMLElement, state: Post["state"], detail = "", isEdit = false): HTMLElement {
  item.dataset.state = state;
  setText(item.querySelector(".mark"), (isEdit ? marks[state].replace(" ", " edit ") : marks[state]) + detail);
  return item;
}

function unmark(item: HTMLElement): HTMLElement {
  delete item.dataset.state;
  setText(item.querySelector(".mark"), "");
  return item;
}

const reasonOf = (error?: { message: string }) => (error ? `: ${describe(error)}` : "");

function showDeletion(item: HTMLElement, deletion: Post | undefined): void {
  const button = item.querySelector<HTMLButtonElement>(".delete");
  const failed = deletion?.state === "failed";
  const state = failed
    ? `Not deleted${reasonOf(deletion.error).replace(/\.$/, "")}. Try again`
    : deletion
      ? "Deleting…"
      : "Delete";
  const label = button?.ariaPressed === "true" ? "Delete for everyone?" : state;
  if (button && button.textContent !== label)
    Object.assign(button, { textContent: label, disabled: !!deletion && !failed });
}

/** What there is above the first message that is shown. */
function describeTop({ loaded, hasEarlier, earlierProblem, expiredThrough }: Room): string {
  if (!loaded) return "This channel has not loaded yet. Its messages will show when the network answers.";
  if (hasEarlier) return earlierProblem ? `Earlier messages did not load${reasonOf(earlierProblem)}` : "";
  if (expiredThrough > 0) return `${count(expiredThrough, "earlier message")} expired.`;
  return "This is the beginning of the channel.";
}

/** The list of the open room's messages. */
export class Timeline {
  private readonly rows = new WeakMap<Message | Post | Text, HTMLElement>();
  private readonly annotations: AnnotationView;

  constructor(
    private readonly user: string,
    private readonly client: Client,
    private readonly unsent: Unsent,
    private readonly changed: () => void,
  ) {
    this.annotations = new AnnotationView(user, unsent, changed);
  }

  render(room: Room): void {
    const posts = [...room.posts.values()];
    const deletions = new Map(posts.map((post) => [post.deletes, post]));
    if (room.loaded) room.notes.state.refresh();
    const saved = room.rows.map((message) => {
      const item = this.rowOf(message, () => this.savedRow(room, message));
      if (message.deleted) return item;
      showDeletion(item, deletions.get(message.id));
      this.annotations.render(item, message, room.notes);
      const edit = room.notes.waitingEdits(message.id).at(-1);
      if (edit) return mark(item, edit.state, reasonOf(edit.error), true);
      const bridges = room.savedBy.get(message.key)?.join(", ");
      return message.sender === this.client.identity ? mark(item, "saved", bridges && ` by ${bridges}`) : unmark(item);
    });
    room.isEditing = () => saved.some((item) => item.querySelector(".editor"));
    const pending = posts
      .filter(({ deletes }) => !deletes)
      .map((post) => {
        const item = this.rowOf(post, () => row(this.user, body(post.payload)));
        return mark(item, post.state, reasonOf(post.error));
      });
    arrange(find("#messages"), [...saved, ...this.refusedRows(room), ...pending]);
    const earlier = room.loadingEarlier ? "Loading…" : "Earlier messages";
    Object.assign(find("#earlier"), { hidden: !room.hasEarlier, textContent: earlier });
    const top = describeTop(room);
    Object.assign(find("#beginning"), { hidden: !top, textContent: top });
    const stopped = room.stopped ? `New messages are held up: ${describe(room.stopped)}` : "";
    Object.assign(find("#stopped"), { hidden: !room.stopped, textContent: stopped });
  }

  private refusedRows({ name, messages }: Room): HTMLElement[] {
    const { unsent } = this;
    unsent.noteShown(messages);
    const { failed } = unsent;
    const others = failed.filter(({ channel }) => channel !== name).map(({ channel }) => `#${channel}`);
    const elsewhere = `${count(others.length, "post")} could not be sent in ${[...new Set(others)].join(", ")}.`;
    Object.assign(find("#refused"), { hidden: others.length === 0, textContent: elsewhere });
    return failed
      .filter(({ channel }) => channel === name)
      .map((text) => {
        const doubt = (text.failure?.maybeSaved ?? true) ? ", unless an earlier try got through" : "";
        const warning = unsent.isStored(text) ? "" : " (copy it, since this browser cannot keep it)";
        const item = this.rowOf(text, () => this.refusedRow(text));
        return mark(item, "failed", doubt + reasonOf(text.failure?.error) + warning, !!text.about);
      });
  }

  private refusedRow(text: Text): HTMLElement {
    const item = row(this.user, html("p", { class: "text", dir: "auto" }, text.text));
    const retry = button("choice", "Retry", () => {
      notify(undefined);
      this.unsent.retry(text).catch(notify);
    });
    const dismiss = button("choice", "Dismiss", () => this.unsent.dismiss(text));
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

  private rowOf(item: Message | Post | Text, build: () => HTMLElement): HTMLElement {
    const element = this.rows.get(item) ?? build();
    this.rows.set(item, element);
    return element;
  }
}
