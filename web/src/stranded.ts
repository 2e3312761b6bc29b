// Only a page under its author's name can send a post. So each name notes how many it has left, for the others to show.
import type { Client } from "@shardline/client";
import { recallAll, remember } from "../../examples/chat-app/src/memory.js";
import { MARKERS } from "./channel-list.js";
import { count, find, html } from "./dom.js";

/** Counts the outbox without markers, which are nothing that the user could lose. */
export const unsent = ({ outbox }: Client) =>
  outbox.filter(({ channel, writes }) => !(writes && channel.startsWith(MARKERS))).length;

export function trackUnsent(client: Client, network: string, user: string): void {
  const prefix = `unsent ${network} `;
  const note = () => remember(prefix + user, String(unsent(client)));
  note();
  client.on("post", note);
  const links = recallAll(prefix)
    .filter(([name, posts]) => name !== user && Number(posts) > 0)
    .map(([name, posts]) => {
      const href = `?${new URLSearchParams({ user: name })}`;
      return html("a", { href }, `${name} has ${count(Number(posts), "unsent post")} in this browser.`);
    });
  find("#stranded").replaceChildren(...links);
  find("#stranded").hidden = links.length === 0;
}
