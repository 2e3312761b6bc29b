// A structured clone fails on a framework's proxy, and drops an error's code. These two carry such values between tabs.
import { ShardlineError } from "../errors.js";
import { PartialHistoryError } from "../reading/history.js";
import { entryBehind, type Post, type Receipt } from "../sending/post.js";

/** A post's fields at one moment. Its name is the same in every host's outbox. */
export interface PostNews {
  name: string;
  fields: Omit<Post, "saved">;
  receipt?: Receipt;
}

/** Subclasses first. */
const ERROR_CLASSES = [PartialHistoryError, ShardlineError, Error];

/** Such an event is data already, and its payloads are views of one frame, which is cloned only once. */
const isBatch = (value: unknown) => Object(value).kind === "messages";

function mapParts(value: unknown, change: (part: unknown) => unknown): unknown {
  if (typeof value === "function") return undefined;
  if (typeof value !== "object" || value === null || value instanceof Date) return value;
  if (ArrayBuffer.isView(value) || isBatch(value)) return value;
  if (Array.isArray(value)) return value.map((part) => change(part));
  if (value instanceof Map) return new Map([...value].map(([key, part]) => [key, change(part)]));
  return Object.fromEntries(Object.entries(value).map(([key, part]) => [key, change(part)]));
}

/** A copy that holds only data. */
export function pack(value: unknown): unknown {
  // A view would take its whole frame along.
  if (value instanceof Uint8Array) return new Uint8Array(value);
  if (value instanceof Error) {
    const fields = { ...value, name: value.name, message: value.message };
    return { $error: ERROR_CLASSES.findIndex((kind) => value instanceof kind), fields: pack(fields) };
  }
  const entry = typeof value === "object" && value ? entryBehind(value as Post) : undefined;
  if (!entry) return mapParts(value, pack);
  const { saved: _, ...fields } = entry.post;
  return { $post: { name: entry.name, fields: mapParts(fields, pack), receipt: entry.receipt } };
}

/** A post that has failed without entering this host's outbox. */
export function packEnded(fields: Omit<Post, "saved" | "state">): { $post: PostNews } {
  return { $post: { name: crypto.randomUUID(), fields: { ...fields, state: "failed" } } };
}

export function unpack(value: unknown, postFor?: (news: PostNews) => Post): unknown {
  const parts = mapParts(value, (part) => unpack(part, postFor));
  const { $error, $post, fields } = Object(parts) as { $error?: number; $post?: PostNews; fields?: object };
  if ($post) return postFor?.($post);
  const kind = ERROR_CLASSES[$error ?? -1];
  return kind ? Object.assign(Object.setPrototypeOf(new Error(), kind.prototype), fields) : parts;
}
