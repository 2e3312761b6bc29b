import type { Client, Post } from "@shardline/client";
import { LiveState } from "./live-state.js";
import type { View } from "./view.js";

export const conversationOf = (one: string, other: string): string => `dm/${[one, other].sort().join("/")}`;

/** Two long names make one that no call accepts. */
const isChannelName = (name: string) => new TextEncoder().encode(name).length <= 128;

export async function sendDirect(client: Client, from: string, to: string, text: string): Promise<Post> {
  await client.setState(`inbox/${to}`, `to/${to}`, "");
  await client.setState(`inbox/${from}`, `to/${to}`, "");
  return client.send(conversationOf(from, to), text);
}

/** Reports each of the user's conversations once, old and new. */
export function findConversations(
  client: Client,
  user: string,
  found: (channel: string) => void,
  showError: View["showError"] = console.error,
): { ready: Promise<void>; close(): void } {
  const known = new Set<string>();
  const redraw = () => {
    for (const notice of notices.all) {
      // A stranger can give a notice any name, but cannot choose whose entry it is.
      const channel = conversationOf(user, notice.user === user ? notice.name.slice("to/".length) : notice.user);
      if (!known.has(channel) && isChannelName(channel)) found(channel);
      known.add(channel);
    }
  };
  const notices = new LiveState(client, `inbox/${user}`, { prefix: "to/" }, { redraw, showError });
  return { ready: notices.read(), close: () => notices.close() };
}
