import { button, describe, html } from "./dom.js";

/** Opens a box for a message's new text in its row. It closes once `save` has taken the text. */
export function openEditor(item: HTMLElement, save: (text: string) => Promise<void>, closed: () => void): void {
  const open = item.querySelector<HTMLElement>(".editor");
  if (open) {
    open.focus();
    return;
  }
  const editor = html("textarea", { class: "editor", "aria-label": "New text" }) as HTMLTextAreaElement;
  const problem = html("p", { role: "alert", hidden: "" });
  const shownText = () => item.querySelector(".text")?.textContent ?? "";
  const close = () => {
    box.remove();
    closed();
  };
  const submit = () => {
    if (editor.readOnly || editor.value.trim() === "") return;
    editor.readOnly = true;
    (editor.value === shownText() ? Promise.resolve() : save(editor.value)).then(close, (error) => {
      editor.readOnly = false;
      Object.assign(problem, { hidden: false, textContent: describe(error) });
    });
  };
  const cancel = () => editor.readOnly || close();
  const choices = html("div", {}, button("choice", "Save", submit), button("choice", "Cancel", cancel));
  const box = html("div", { class: "editing" }, editor, problem, choices);
  editor.value = shownText();
  editor.addEventListener("keydown", (event) => {
    if (event.isComposing) return;
    if (event.key === "Escape") cancel();
    if (event.key !== "Enter" || event.shiftKey) return;
    event.preventDefault();
    submit();
  });
  item.querySelector(".text")?.after(box);
  editor.focus();
  box.scrollIntoView({ block: "nearest" });
}
