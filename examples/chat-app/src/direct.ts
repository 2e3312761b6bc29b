import type { Client, Post, Subscription } from "@shardline/client";

export const conversationOf = (one: string, other: string): string => `dm/${[one, other].sort().join("/")}`;

export async function sendDirect(client: Client, from: string, to: string, text: string): Promise<Post> {
  const conversation = conversationOf(from, to);
  await client.send(`inbox/${to}`, to, { key: conversation });
  await client.send(`inbox/${from}`, to, { key: conversation });
  return client.send(conversation, text);
}

/** Reports each of the user's conversations, old and new. One that both sides have announced comes twice. */
export function findConversations(client: Client, user: string, found: (channel: string) => void): Subscription {
  return client.subscribe(
    `inbox/${user}`,
    (event) => {
      if (event.kind !== "messages") return;
      for (const notice of event.messages.filter(({ deleted, deletes }) => !deleted && !deletes)) {
        // A stranger can write anything in a notice, but cannot choose whose name it carries.
        found(conversationOf(user, notice.user === user ? new TextDecoder().decode(notice.payload) : notice.user));
      }
    },
    { after: { seq: 0, epoch: 0 } },
  );
}
