import { Code } from "../../src/gen/wire_pb.js";
import type { Socket } from "../../src/index.js";
import { encodeFrame, FrameReader, type Incoming, type Outgoing } from "../../src/protocol/frames.js";
import type { Bytes } from "../../src/util/bytes.js";

/** A large frame comes in parts, and on a slow link in smaller ones. */
const MESSAGE_BYTES = 8192;
const PART_BYTES = 4096;
/** How often a bridge tells of a frame that is slow to arrive. */
const PROGRESS_MS = 150;
/** After a frame that took this long, it keeps a few large payloads. */
const SLOW_FRAME_MS = 2000;
const KEPT_PAYLOADS = 4;

/** One way of a connection. As with TCP, a cut loses nothing and lets nothing pass. */
export class Way {
  bytesPerMs = Infinity;
  private freeAt = 0;
  private readonly held: (() => void)[] = [];

  constructor(
    private readonly delayMs: number,
    private readonly isCut: () => boolean,
  ) {}

  carry(arrive: () => void, bytes = 0): void {
    this.freeAt = Math.max(this.freeAt, performance.now()) + Math.ceil(bytes / this.bytesPerMs);
    setTimeout(
      () => {
        this.held.push(arrive);
        this.flush();
      },
      this.delayMs + (this.freeAt - performance.now()),
    );
  }

  flush(): void {
    while (this.held.length > 0 && !this.isCut()) this.held.shift()?.();
  }
}

export interface FarEnd {
  take(frame: Incoming): void;
  end(): void;
}

/** The client's end of a connection, with the bridge's ways to write to it. */
export class ModelSocket implements Socket {
  binaryType = "";
  far?: FarEnd;
  private readonly reader = new FrameReader();
  /** The bytes of the present frame since the bridge last told of its progress. */
  private untold = 0;
  private toldMs = 0;
  private keeps = false;
  private kept: { stem: string; payload: Uint8Array }[] = [];
  private readonly listeners = new Map<string, (event: { data: unknown }) => void>();

  constructor(
    readonly up: Way,
    readonly down: Way,
  ) {}

  addEventListener(type: string, listener: (event: { data: unknown }) => void): void {
    this.listeners.set(type, listener);
  }

  send(data: Bytes): void {
    const { bytesPerMs } = this.up;
    let left = data.length;
    while (this.untold + left > PROGRESS_MS * bytesPerMs) {
      const part = PROGRESS_MS * bytesPerMs - this.untold;
      this.toldMs += PROGRESS_MS;
      const value = { bytesPerSecond: 1000 * bytesPerMs, keeps: this.toldMs >= SLOW_FRAME_MS };
      this.up.carry(() => {
        this.keeps ||= value.keeps;
        if (this.far) this.give({ case: "progress", value });
      }, part);
      [left, this.untold] = [left - part, 0];
    }
    const frames = this.reader.take(data);
    this.untold = this.reader.midFrame ? this.untold + left : 0;
    if (!this.reader.midFrame) this.toldMs = 0;
    this.up.carry(() => {
      for (const frame of frames) if (this.restorePayload(frame)) this.far?.take(frame);
    }, left);
  }

  private restorePayload(frame: Incoming): boolean {
    if (frame.case !== "send" || !frame.value.content) return true;
    const { content, attempt, samePayload } = frame.value;
    const [stem, { payload }] = [content.salt.slice(0, 12).join(), content];
    if (this.keeps && payload.length >= 8 << 10) this.kept = [...this.kept, { stem, payload }].slice(-KEPT_PAYLOADS);
    if (!samePayload) return true;
    const found = this.kept.find((each) => each.stem === stem);
    if (found) content.payload = found.payload;
    else this.give({ case: "ack", value: { attempt, payloadGone: true, problem: { code: Code.EXPIRED } } });
    return found !== undefined;
  }

  close(): void {
    this.up.carry(() => this.far?.end());
  }

  give(frame: Outgoing): void {
    const { buffer } = encodeFrame(frame);
    const most = this.down.bytesPerMs === Infinity ? MESSAGE_BYTES : PART_BYTES;
    for (let at = 0; at < buffer.byteLength; at += most) {
      const data = buffer.slice(at, at + most);
      this.down.carry(() => this.listeners.get("message")?.({ data }), data.byteLength);
    }
  }

  hangUp(): void {
    this.down.carry(() => this.listeners.get("close")?.({ data: undefined }));
  }
}
