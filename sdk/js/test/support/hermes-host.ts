// What React Native adds to a bare Hermes, and `crypto.getRandomValues`, built on lines to and from the test.
// The test calls `host` with each of its lines, and reads those that are printed after an "@".

export type FromApp =
  | { dial: string; socket: number }
  | { send: number[]; socket: number }
  | { close: true; socket: number }
  | { wakeInMs: number; timer: number }
  | { said: string };

export type ToApp =
  | { message: number[]; socket: number }
  | { closed: true; socket: number }
  | { timer: number }
  | { told: string };

declare function print(line: string): void;

const emit = (line: FromApp) => print(`@${JSON.stringify(line)}`);
const timers = new Map<number, () => void>();
const sockets: Socket[] = [];
const listeners: ((told: string) => void)[] = [];
let lastTimer = 0;

/** Says something to the test, and resolves with the next thing that it tells. */
export function ask(said: string): Promise<string> {
  emit({ said });
  return new Promise((resolve) => listeners.push(resolve));
}

class Socket {
  readonly handlers = new Map<string, (event: { data?: ArrayBuffer }) => void>();
  private readonly socket = sockets.push(this) - 1;

  constructor(dial: string) {
    emit({ dial, socket: this.socket });
  }

  addEventListener(type: string, handler: (event: { data?: ArrayBuffer }) => void): void {
    this.handlers.set(type, handler);
  }

  send(data: Uint8Array): void {
    emit({ send: Array.from(data), socket: this.socket });
  }

  close(): void {
    emit({ close: true, socket: this.socket });
  }
}

function setTimer(work: () => void, wakeInMs: number, repeats: boolean): number {
  const timer = ++lastTimer;
  timers.set(timer, () => {
    if (repeats) emit({ wakeInMs, timer });
    else timers.delete(timer);
    work();
  });
  emit({ wakeInMs, timer });
  return timer;
}

const DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
const codesOf = (text: string) => Array.from(text, (letter) => letter.charCodeAt(0));
const textOf = (codes: ArrayLike<number>) => Array.from(codes, (code) => String.fromCharCode(code)).join("");
const bitsOf = (values: number[], width: number) =>
  values.map((value) => value.toString(2).padStart(width, "0")).join("");
const valuesOf = (bits: string, groups: RegExp) => (bits.match(groups) ?? []).map((group) => Number.parseInt(group, 2));
const startedAt = Date.now();

Object.assign(globalThis, {
  WebSocket: Socket,
  URL: class {},
  performance: { now: () => Date.now() - startedAt },
  setTimeout: (work: () => void, ms = 0) => setTimer(work, ms, false),
  setInterval: (work: () => void, ms = 0) => setTimer(work, ms, true),
  clearTimeout: (timer: number) => timers.delete(timer),
  clearInterval: (timer: number) => timers.delete(timer),
  queueMicrotask: (work: () => void) => Promise.resolve().then(work),
  crypto: { getRandomValues: (bytes: Uint8Array) => bytes.map(() => Math.random() * 256) },
  atob(text: string) {
    const digits = Array.from(text.replace(/=/g, ""), (digit) => DIGITS.indexOf(digit));
    return textOf(valuesOf(bitsOf(digits, 6), /.{8}/g));
  },
  btoa: (text: string) =>
    valuesOf(`${bitsOf(codesOf(text), 8)}0000`, /.{6}/g).reduce((all, at) => all + DIGITS[at], ""),
  TextEncoder: class {
    encode = (text: string) => new Uint8Array(codesOf(unescape(encodeURIComponent(text))));
  },
  host(line: ToApp): void {
    if ("told" in line) listeners.shift()?.(line.told);
    else if ("timer" in line) timers.get(line.timer)?.();
    else if ("closed" in line) sockets[line.socket]?.handlers.get("close")?.({});
    else sockets[line.socket]?.handlers.get("message")?.({ data: new Uint8Array(line.message).buffer });
  },
});

// React Native's Hermes has this. The one on npm is older.
Object.defineProperty(Array.prototype, "at", {
  value(this: unknown[], index: number) {
    return this[index < 0 ? this.length + index : index];
  },
});
