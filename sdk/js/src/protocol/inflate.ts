import { Inflate } from "pako";
import { MAX_FRAME_BYTES } from "../limits.js";

/** Undoes raw DEFLATE. It stops as soon as the result is over its stated size, which may be no more than a frame's. */
export function inflate(deflated: Uint8Array, size: number): Uint8Array {
  const garbled = () => new Error("a compressed page is garbled");
  if (size > MAX_FRAME_BYTES) throw garbled();
  // A sound page ends within the first chunk, so a chunk that fills up shows too much.
  const inflater = new Inflate({ raw: true, chunkSize: size + 1 });
  let whole: Uint8Array | undefined;
  inflater.onData = (chunk) => {
    if (chunk.length !== size) throw garbled();
    whole = chunk;
  };
  if (!inflater.push(deflated, true) || inflater.err || !whole) throw garbled();
  return whole;
}
