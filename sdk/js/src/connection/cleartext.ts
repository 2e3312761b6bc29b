import { ShardlineError } from "../errors.js";

/** It goes by the text, since the URL classes of browsers, Node and React Native find different hosts in some. */
const PROTECTED = /^(wss:\/\/|ws:\/\/(localhost|127(\.\d{1,3}){3}|\[::1\])(:\d+)?([/?]|$))/i;

/** Messages and receipts are signed, but only TLS protects the frames that say where an answer ends. */
export function checkPath(url: string, trustedNetwork: boolean): void {
  if (trustedNetwork || PROTECTED.test(url)) return;
  const cause = "over ws:// anyone on the path can cut messages out of an answer";
  const remedy = "give the bridge a wss:// URL, or pass trustedNetwork: true";
  throw new ShardlineError("invalid", `${JSON.stringify(url)} is refused, since ${cause}: ${remedy}`);
}
