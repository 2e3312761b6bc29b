import type { Message } from "@shardline/client";
import type { Annotations } from "./annotations.js";
import { html } from "./dom.js";
import { notify } from "./notice.js";

const EMOJI = ["👍", "❤️", "😂", "🎉"];
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

function setText(element: Element | null, text: string): void {
  if (element && element.textContent !== text) element.textContent = text;
}

function reactionButton(id: string, emoji: string, annotations: () => Annotations): HTMLElement {
  const button = html("button", { type: "button", class: "reaction", "data-emoji": emoji });
  button.addEventListener("click", () => {
    // It shows the channel's answer, and is only marked while that is awaited.
    const on = (button.dataset.wanted ?? button.ariaPressed) !== "true";
    button.dataset.wanted = String(on);
    annotations()
      .react(id, emoji, on)
      .catch((error) => {
        delete button.dataset.wanted;
        notify(error);
      });
  });
  return button;
}

function openEditor(item: HTMLElement, id: string, annotations: Annotations): void {
  item.querySelector(".editor")?.remove();
  const editor = html("textarea", {
    class: "editor",
    "aria-label": "New text. Enter saves it, and Escape cancels.",
  }) as HTMLTextAreaElement;
  editor.value = item.querySelector(".text")?.textContent ?? "";
  editor.addEventListener("keydown", (event) => {
    if (event.key === "Escape") editor.remove();
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    if (editor.readOnly || editor.value.trim() === "") return;
    editor.readOnly = true;
    annotations.edit(id, editor.value).then(
      () => editor.remove(),
      (error) => {
        editor.readOnly = false;
        notify(error);
      },
    );
  });
  item.querySelector(".text")?.after(editor);
  editor.focus();
}

/** Shows a saved message's reactions and its latest text in its row. */
export function annotate(item: HTMLElement, message: Message, isOwn: boolean, annotations: () => Annotations): void {
  const { id, payload } = message;
  if (!item.querySelector(".annotations")) {
    const edit = html("button", { type: "button", class: "edit" }, "Edit");
    edit.addEventListener("click", () => openEditor(item, id, annotations()));
    const reactions = EMOJI.map((emoji) => reactionButton(id, emoji, annotations));
    item.append(
      html("div", { class: "annotations" }, html("span", { class: "edited" }), ...reactions, ...(isOwn ? [edit] : [])),
    );
  }
  const annotation = annotations().of(id);
  for (const button of item.querySelectorAll<HTMLElement>(".reaction")) {
    const emoji = button.dataset.emoji ?? "";
    const count = annotation?.counts.get(emoji) ?? 0;
    setText(button, count > 0 ? `${emoji} ${count.toLocaleString("en")}` : emoji);
    button.classList.toggle("used", count > 0);
    button.ariaPressed = String(annotation?.own.has(emoji) ?? false);
    if (button.dataset.wanted === button.ariaPressed) delete button.dataset.wanted;
  }
  const [edit, label] = [annotation?.edit, item.querySelector(".edited")];
  if (edit || label?.textContent) setText(item.querySelector(".text"), decoder.decode(edit ?? payload));
  setText(label, edit ? "edited" : "");
}
