// A small page to open in several tabs. It signs in as Bob, where yours would ask.
import { openShared } from "@shardline/client";
import { Account } from "./account.js";
import { Room } from "./room.js";
import { type Text, Unsent } from "./unsent.js";
import { textOf, type View } from "./view.js";

const [list, output] = [document.querySelector("ul"), document.querySelector("output")];
const input = document.querySelector("input");
if (!list || !output || !input) throw new Error("index.html lacks an element");

const account = new Account(location.origin, "bob", "bob-password");
const options = await account.clientOptions();
const device = `chat-app ${options.network} ${options.user}`;
const client = await openShared(device, options);

const element = (tag: string, textContent: string) => Object.assign(document.createElement(tag), { textContent });

function failedLine(text: Text): HTMLElement {
  const [retry, dismiss] = [element("button", "Retry"), element("button", "Dismiss")];
  retry.onclick = () => unsent.retry(text).catch(view.showError);
  dismiss.onclick = () => unsent.dismiss(text);
  const line = element("li", `${text.failure?.maybeSaved === false ? "Not sent" : "Perhaps not sent"}: ${text.text} `);
  line.append(retry, dismiss);
  return line;
}

const view: View = {
  redraw() {
    unsent.noteShown(room.timeline.records);
    const saved = room.timeline.messages.map((message) => `${message.user}: ${room.text(message) ?? "…"}`);
    const posts = client.outbox.filter(({ writes, deletes }) => !writes && !deletes);
    const lines = [...saved, ...posts.map(({ payload }) => `Sending: ${textOf(payload)}`)];
    list.replaceChildren(...lines.map((line) => element("li", line)), ...unsent.failed.map(failedLine));
  },
  showError: (error) => output.replaceChildren(String(error)),
};
const room = new Room(client, account.user, "club/chess/main", view);
const unsent = new Unsent(client, device, () => queueMicrotask(view.redraw));
client.on("post", view.redraw);
input.form?.addEventListener("submit", (event) => {
  event.preventDefault();
  const text = input.value;
  input.value = output.value = "";
  unsent.send(room.channel, text).catch((error) => {
    input.value = text + input.value;
    view.showError(error);
  });
});
view.redraw();
await room.open().catch(view.showError);
