import type { Socket, SocketClass } from "./link.js";

export const IN_FIREFOX = /\bFirefox\//.test(globalThis.navigator?.userAgent ?? "");

/** After so many failures Firefox holds the next dial back for at most a second. */
const FREE_FAILURES = 3;
/** Firefox has forgotten a URL's failures by then. */
const MEMORY_MS = 65_000;

interface Outage {
  readonly since: number;
  failures: number;
  /** When a dial leaves without a probe, since a proxy or an older bridge may never pass one. */
  blindAt: number;
}

/**
 * Firefox holds back a WebSocket to a URL that has failed, half as long again each time, for up to a minute. It does
 * not hold back a request. So after a few failures, these sockets dial only once the bridge has answered one.
 */
export function probing(Plain: SocketClass, request: typeof fetch = (...call) => fetch(...call)): SocketClass {
  const outages = new Map<string, Outage>();
  let forbidden = false;
  globalThis.addEventListener?.("securitypolicyviolation", ({ blockedURI }) => {
    forbidden ||= [...outages.keys()].some((url) => blockedURI.startsWith(new URL(httpOf(url)).origin));
  });

  function noteFailure(url: string, now: number): void {
    const outage = outages.get(url) ?? { since: now, failures: 0, blindAt: 0 };
    outage.failures++;
    outage.blindAt = now + Math.min(2 * (now - outage.since), MEMORY_MS);
    outages.set(url, outage);
  }

  return class extends EventTarget {
    binaryType = "arraybuffer";
    private socket?: Socket;
    private readonly closed = new AbortController();

    constructor(private readonly url: string) {
      super();
      const outage = outages.get(url);
      if (forbidden || !outage || outage.failures < FREE_FAILURES || performance.now() >= outage.blindAt) this.dial();
      else {
        request(httpOf(url), { cache: "no-store", credentials: "omit", signal: this.closed.signal })
          .then(() => this.closed.signal.aborted || this.dial())
          .catch(() => this.dispatchEvent(new Event("error")));
      }
    }

    send(data: Parameters<Socket["send"]>[0]): void {
      this.socket?.send(data);
    }

    close(): void {
      this.closed.abort();
      this.socket?.close();
    }

    private dial(): void {
      let heard = false;
      this.socket = new Plain(this.url);
      this.socket.binaryType = this.binaryType;
      this.socket.addEventListener("message", ({ data }) => {
        if (!heard) outages.delete(this.url);
        heard = true;
        this.dispatchEvent(new MessageEvent("message", { data }));
      });
      // It follows every error.
      this.socket.addEventListener("close", () => {
        if (!heard && !this.closed.signal.aborted) noteFailure(this.url, performance.now());
        this.dispatchEvent(new Event("close"));
      });
    }
  } as unknown as SocketClass;
}

const httpOf = (url: string) => url.replace(/^ws/, "http");
