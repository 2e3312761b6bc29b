import type { JWTPayload } from "jose";

export type Right = "read" | "post" | "moderate" | "presence";

const strings = (list: unknown): string[] => (Array.isArray(list) ? list.filter((one) => typeof one === "string") : []);

function covers(scope: unknown, user: unknown, channel: string): boolean {
  if (!scope) return false;
  const { channels, prefixes, members, except } = scope as Record<string, unknown>;
  const hasUser = (prefix: string) => {
    const parts = channel.slice(prefix.length).split("/");
    // The rest of the part in which the prefix ends is no whole one.
    return parts.slice(prefix === "" || prefix.endsWith("/") ? 0 : 1).some((part) => part === user);
  };
  const named =
    strings(channels).includes(channel) ||
    strings(prefixes).some((prefix) => channel.startsWith(prefix)) ||
    strings(members).some((prefix) => channel.startsWith(prefix) && hasUser(prefix));
  return named && !covers(except, user, channel);
}

/** Whether a grant's claims give a right in a channel, by the rule of the bridges. `user` is the one for whom a backend acts. */
export const gives = (claims: JWTPayload, right: Right, channel: string, user = claims.sub): boolean =>
  right === "presence"
    ? claims.presence === true
    : covers(claims[right], user, channel) && !covers(claims.except, user, channel);
