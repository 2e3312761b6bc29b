import { isDamage } from "./device.js";
import { describe, find } from "./dom.js";

let shown: unknown;

/** Takes a problem away, unless another has taken its place. */
export function withdraw(problem: unknown): void {
  if (problem === shown) notify(undefined);
}

export function notify(problem: unknown): void {
  shown = problem;
  const notice = find("#notice");
  notice.hidden = !problem;
  notice.textContent = problem instanceof Error ? describe(problem) : "";
  if (isDamage(problem)) notice.append(". Reload the page to go on.");
}
