import type { JWTPayload } from "jose";

export type Right = "read" | "post" | "moderate";

const strings = (list: unknown): string[] => (Array.isArray(list) ? list.filter((one) => typeof one === "string") : []);

/** Whether a grant's claims name a channel for a right, by the rule of the bridges. */
export function gives(claims: JWTPayload, right: Right, channel: string): boolean {
  const { channels, prefixes, members } = (claims[right] ?? {}) as Record<string, unknown>;
  const hasUser = (prefix: string) => {
    const parts = channel.slice(prefix.length).split("/");
    // The rest of the part in which the prefix ends is no whole one.
    return parts.slice(prefix === "" || prefix.endsWith("/") ? 0 : 1).some((part) => part === claims.sub);
  };
  return (
    strings(channels).includes(channel) ||
    strings(prefixes).some((prefix) => channel.startsWith(prefix)) ||
    strings(members).some((prefix) => channel.startsWith(prefix) && hasUser(prefix))
  );
}
