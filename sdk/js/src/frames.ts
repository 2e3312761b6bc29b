import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { configureTextEncoding, getTextEncoding } from "@bufbuild/protobuf/wire";
import { type Bytes, bigEndian, concat, fromUtf8, view } from "./bytes.js";
import { type Frame, FrameSchema } from "./gen/wire_pb.js";
import { MAX_FRAME_BYTES } from "./limits.js";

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

/** Reads one WebSocket message, which holds whole frames. */
export function decodeFrames(message: Uint8Array): Incoming[] {
  const frames: Incoming[] = [];
  for (let rest = message; rest.length > 0; ) {
    const size = rest.length < HEADER_BYTES ? Infinity : view(rest).getUint32(0);
    if (size > Math.min(MAX_FRAME_BYTES, rest.length - HEADER_BYTES)) throw new Error("garbled frame");
    const body = rest.subarray(HEADER_BYTES, HEADER_BYTES + size);
    frames.push(exactText(() => fromBinary(FrameSchema, body)).kind);
    rest = rest.subarray(HEADER_BYTES + size);
  }
  return frames;
}
