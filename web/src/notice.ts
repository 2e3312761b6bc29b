import { isDamage } from "./device.js";
import { describe, find } from "./dom.js";

export function notify(problem: unknown): void {
  const notice = find("#notice");
  notice.hidden = !problem;
  notice.textContent = problem instanceof Error ? describe(problem) : "";
  if (isDamage(problem)) notice.append(". Reload the page to go on.");
}
