// Everything on the page is built here from nodes and strings, so what users write never becomes markup.

type Attributes = Record<string, string | number>;

function fill<T extends Element>(element: T, attributes: Attributes, children: (Node | string)[]): T {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

export function html(tag: string, attributes: Attributes, ...children: (Node | string)[]): HTMLElement {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag: string, attributes: Attributes, ...children: (Node | string)[]): SVGElement {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function find<T extends Element = HTMLElement>(selector: string): T {
  const element = document.querySelector<T>(selector);
  if (!element) throw new Error(`the page has no ${selector}`);
  return element;
}

/** Like replaceChildren, but leaves in place those that stay, with their selection, focus and scroll position. */
export function arrange(parent: Element, children: Element[]): void {
  const wanted = new Set(children);
  for (const child of [...parent.children]) if (!wanted.has(child)) child.remove();
  let next = parent.firstElementChild;
  for (const child of children) {
    if (child === next) next = child.nextElementSibling;
    else parent.insertBefore(child, next);
  }
}

export function onSubmit(selector: string, handle: () => void): void {
  find(selector).addEventListener("submit", (event) => {
    event.preventDefault();
    handle();
  });
}

/** A press changes what most buttons mean, so the rest of a double click, or a held key's repeats, would do more. */
export function ignoreRepeatedPresses(): void {
  const ignoreOnButton = (event: Event) => {
    if (!(event.target instanceof Element && event.target.closest("button:not([data-repeats])"))) return;
    event.preventDefault();
    event.stopPropagation();
  };
  addEventListener("click", (event) => event.detail > 1 && ignoreOnButton(event), { capture: true });
  addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && ignoreOnButton(event), {
    capture: true,
  });
}

/** The client's words are for programmers. Some of the browser's errors have only a name. */
export function describe({ code, message, name = "" }: { code?: unknown; message: string; name?: string }): string {
  if (code === "too_large") {
    return message.startsWith("the value")
      ? "An edit can have 4,096 English letters, and fewer of others. Shorten it, or post a new message."
      : "This message is too long. Shorten it, or send it in parts.";
  }
  if (code === "outbox_full") return "Too many of your messages are waiting to be sent. Try again when some have gone.";
  if (code === "locked") return "Another tab of this page does not answer. Show it, or close it.";
  const [, ownWords] = /the grant callback failed: (.*?\.)/.exec(message) ?? [];
  if (ownWords) return ownWords;
  if ((code === "unavailable" && !message.includes("storage")) || /wss?:\/\//.test(message)) {
    return "The network does not answer.";
  }
  const [, what, size] = /^the (.+) has (\d+) bytes/.exec(message) ?? [];
  if (what) return size === "0" ? `Type a ${what} first.` : `That ${what} is too long.`;
  return message || name;
}

export function setText(element: Element | null, text: string): void {
  if (element && element.textContent !== text) element.textContent = text;
}

export function button(kind: string, label: string, press: () => void): HTMLElement {
  const element = html("button", { type: "button", class: kind }, label);
  element.addEventListener("click", press);
  return element;
}

export const count = (n: number, noun: string) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;
