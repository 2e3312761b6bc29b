import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { configureTextEncoding, getTextEncoding } from "@bufbuild/protobuf/wire";
import { type Frame, FrameSchema } from "../gen/wire_pb.js";
import { MAX_FRAME_BYTES } from "../limits.js";
import { type Bytes, bigEndian, concat, fromUtf8, view } from "../util/bytes.js";

export type Incoming = Frame["kind"];
export type Outgoing = NonNullable<MessageInitShape<typeof FrameSchema>["kind"]>;

const HEADER_BYTES = 4;

export function encodeFrame(kind: Outgoing): Bytes {
  const body = toBinary(FrameSchema, create(FrameSchema, { kind }));
  return concat(bigEndian(body.length, HEADER_BYTES), body);
}

/** The library would drop a U+FEFF that begins a name, and its setting is global: this changes it for one call. */
export function exactText<T>(decode: () => T): T {
  const usual = getTextEncoding();
  configureTextEncoding({ ...usual, decodeUtf8: fromUtf8 });
  try {
    return decode();
  } finally {
    configureTextEncoding(usual);
  }
}

/** Puts frames together from WebSocket messages, which may end anywhere. */
export class FrameReader {
  private parts: Uint8Array[] = [];
  private held = 0;
  private needed = HEADER_BYTES;

  /** Whether a frame has begun and is not whole yet. */
  get midFrame(): boolean {
    return this.held > 0;
  }

  /** Returns the frames that this message completes. */
  take(message: Uint8Array): Incoming[] {
    this.parts.push(message);
    this.held += message.length;
    if (this.held < this.needed) return [];
    let rest = this.parts.length === 1 ? message : concat(...this.parts);
    const frames: Incoming[] = [];
    for (;;) {
      const size = rest.length < HEADER_BYTES ? 0 : view(rest).getUint32(0);
      if (size > MAX_FRAME_BYTES) throw new Error("garbled frame");
      this.needed = HEADER_BYTES + size;
      if (rest.length < this.needed) break;
      const body = rest.subarray(HEADER_BYTES, this.needed);
      frames.push(exactText(() => fromBinary(FrameSchema, body)).kind);
      rest = rest.subarray(this.needed);
    }
    this.parts = rest.length > 0 ? [rest] : [];
    this.held = rest.length;
    return frames;
  }
}

/** Reads bytes that hold whole frames. */
export function decodeFrames(bytes: Uint8Array): Incoming[] {
  const reader = new FrameReader();
  const frames = reader.take(bytes);
  if (reader.midFrame) throw new Error("garbled frame");
  return frames;
}
