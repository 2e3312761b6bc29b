// A small page to open in several tabs. It signs in as Bob, where yours would ask.
import { openShared } from "@shardline/client";
import { Account } from "./account.js";
import { Room } from "./room.js";
import type { View } from "./view.js";

const [list, output] = [document.querySelector("ul"), document.querySelector("output")];
const input = document.querySelector("input");
if (!list || !output || !input) throw new Error("index.html lacks an element");

const account = new Account(location.origin, "bob", "bob-password");
const options = await account.clientOptions();
const client = await openShared(`chat-app ${options.network} ${options.user}`, options);

const view: View = {
  redraw() {
    const lines = room.timeline.messages.map((message) => `${message.user}: ${room.text(message)}`);
    list.replaceChildren(...lines.map((textContent) => Object.assign(document.createElement("li"), { textContent })));
  },
  showError: (error) => output.replaceChildren(String(error)),
};
const room = new Room(client, account.user, "club/chess/main", view);
input.form?.addEventListener("submit", (event) => {
  event.preventDefault();
  client
    .send(room.channel, input.value)
    .then((post) => post.saved)
    .catch(view.showError);
  input.value = "";
});
await room.open().catch(view.showError);
