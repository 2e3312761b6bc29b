import { recall, remember } from "../../examples/chat-app/src/memory.js";
import { count, find, onSubmit } from "./dom.js";
import { notify } from "./notice.js";

const MAX_NAME_BYTES = 128;

/** The client refuses any other, so a page that remembered it would always open on that error. */
const isName = (name = "") => name !== "" && new TextEncoder().encode(name).length <= MAX_NAME_BYTES;

/**
 * Each name has its own key and storage, so two tabs under two names can talk to each other.
 * An address without a name means this tab's last one, or else the browser's.
 */
export function chooseUser(): string {
  const named = new URLSearchParams(location.search).get("user");
  const last = [recall("user", String, "sessionStorage"), recall("user", String)].find(isName);
  const user = named || last || `guest-${Math.floor(1000 + Math.random() * 9000)}`;
  if (isName(user)) {
    remember("user", user);
    remember("user", user, "sessionStorage");
  }
  return user;
}

const WAIT_FOR_POSTS = "Change the name once all are saved.";

export function withdrawUnsentNotice(): void {
  if (find("#notice").textContent?.endsWith(WAIT_FOR_POSTS)) notify(undefined);
}

function obstacle(user: string, unsent: number): string | undefined {
  // They would stay behind in this name's storage.
  if (unsent > 0) return `${user} has ${count(unsent, "unsent post")}. ${WAIT_FOR_POSTS}`;
  return navigator.onLine ? undefined : "The name can be changed only while the browser is online.";
}

/** The field always shows the name under which posts go: leaving it loads the page under a new one, or puts the old back. */
export function offerRename(user: string, unsent: () => number): void {
  const input = find<HTMLInputElement>("#rename input");
  input.value = user;
  onSubmit("#rename", () => input.blur());
  input.addEventListener("change", () => {
    const name = input.value.trim();
    const why = obstacle(user, unsent());
    if (name === "" || name === user || why) {
      input.value = user;
      if (why) notify(new Error(why));
      return;
    }
    document.body.inert = true;
    const query = new URLSearchParams(location.search);
    query.set("user", name);
    location.search = String(query);
  });
  // The browser may keep this page for its Back button.
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
}
