import type { Message, Post } from "@shardline/client";
import type { Notes } from "../../examples/chat-app/src/notes.js";
import type { Unsent } from "../../examples/chat-app/src/unsent.js";
import { textOf } from "../../examples/chat-app/src/view.js";
import { button, html, setText } from "./dom.js";
import { openEditor } from "./editor.js";
import { notify } from "./notice.js";

const EMOJI = ["👍", "❤️", "😂", "🎉"];

/** Shows a saved message's reactions and its latest text in its row. */
export class AnnotationView {
  constructor(
    private readonly user: string,
    private readonly unsent: Unsent,
    private readonly changed: () => void,
  ) {}

  render(item: HTMLElement, message: Message, notes: Notes): void {
    if (!item.querySelector(".annotations")) item.append(this.controls(item, message, notes));
    for (const reaction of item.querySelectorAll<HTMLElement>(".reaction")) {
      const emoji = reaction.dataset.emoji ?? "";
      const { count, own } = notes.reaction(message.id, emoji);
      setText(reaction, count > 0 ? `${emoji} ${count.toLocaleString("en")}` : emoji);
      reaction.classList.toggle("used", count > 0);
      reaction.ariaPressed = String(own);
      // It shows the channel's answer, and is only marked while that is awaited.
      reaction.toggleAttribute("data-wanted", (notes.wantedReaction(message.id, emoji) ?? own) !== own);
    }
    const [edit, label] = [notes.editOf(message), item.querySelector(".edited")];
    const isKnown = edit !== undefined || notes.state.knows(message);
    if (edit !== undefined || label?.textContent === "edited") {
      setText(item.querySelector(".text"), edit ?? textOf(message.payload));
    }
    setText(label, edit !== undefined ? "edited" : isKnown ? "" : "edits not loaded");
    label?.classList.toggle("unknown", !isKnown);
    // An edit of an outdated text would undo the newer one.
    item.querySelector(".edit")?.toggleAttribute("hidden", !isKnown);
    item.querySelector(".cancel")?.toggleAttribute("hidden", notes.waitingEdits(message.id).length === 0);
  }

  private async cancel(edits: Post[]): Promise<void> {
    const outcomes = await Promise.all(edits.map((edit) => this.unsent.cancel(edit)));
    if (outcomes.includes("saved")) throw new Error("The edit had already been saved.");
    if (outcomes.includes("maybe-saved")) throw new Error("The edit is not sent again, but it may have got through.");
  }

  private controls(item: HTMLElement, { channel, id, user }: Message, notes: Notes): HTMLElement {
    const reactions = EMOJI.map((emoji) => {
      const reaction = button("reaction", emoji, () => {
        notify(undefined);
        const has = notes.wantedReaction(id, emoji) ?? notes.reaction(id, emoji).own;
        (has ? notes.unreact(id, emoji) : notes.react(id, emoji)).then(({ saved }) => saved).catch(notify);
      });
      reaction.dataset.emoji = emoji;
      return reaction;
    });
    const edit = () => openEditor(item, (text) => this.unsent.send(channel, text, id), this.changed);
    const cancel = () => this.cancel(notes.waitingEdits(id)).catch(notify);
    const own = user === this.user ? [button("edit", "Edit", edit), button("cancel", "Cancel edit", cancel)] : [];
    return html("div", { class: "annotations" }, html("span", { class: "edited" }), ...reactions, ...own);
  }
}
