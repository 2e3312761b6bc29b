import type { Socket } from "../../src/index.js";
import { encodeFrame, FrameReader, type Incoming, type Outgoing } from "../../src/protocol/frames.js";
import type { Bytes } from "../../src/util/bytes.js";

/** A large frame comes in parts, and on a slow link in smaller ones. */
const MESSAGE_BYTES = 8192;
const PART_BYTES = 4096;
/** How often a bridge tells of a frame that is slow to arrive. */
const PROGRESS_MS = 150;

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
      const tell = () => this.far && this.give({ case: "progress", value: { bytesPerSecond: 1000 * bytesPerMs } });
      this.up.carry(tell, part);
      [left, this.untold] = [left - part, 0];
    }
    const frames = this.reader.take(data);
    this.untold = this.reader.midFrame ? this.untold + left : 0;
    this.up.carry(() => {
      for (const frame of frames) this.far?.take(frame);
    }, left);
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
