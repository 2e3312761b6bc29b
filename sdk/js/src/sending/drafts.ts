// How an unsent post is stored. It has a checksum, since Chromium keeps a value of over 64 KiB in a file
// that has none of its own, and a changed post would be signed anew.
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { damagedError, ifSound } from "../errors.js";
import { StoredDraftSchema } from "../gen/draft_pb.js";
import { exactText } from "../protocol/frames.js";
import { sha256 } from "../protocol/sha256.js";
import type { Draft } from "../protocol/statements.js";
import { type KeyRange, sortable } from "../storage/storage.js";
import { equal, utf8 } from "../util/bytes.js";

const PREFIX = "outbox/";

/** Posts are numbered in the order of the calls. */
export const draftKey = (number: number): string => PREFIX + sortable(number);
export const draftNumber = (key: string): number => Number(key.slice(PREFIX.length));
export const draftsIn = (after: number, through = Number.MAX_SAFE_INTEGER - 1): KeyRange => ({
  from: draftKey(after + 1),
  to: draftKey(through + 1),
});

const checksum = ({ channel, key, salt, payload, deletion, keyed, as }: Draft) =>
  sha256(utf8(channel), utf8(key), salt, payload, utf8(deletion ? "deletion" : keyed ? "state" : ""), utf8(as ?? ""));

/**
 * `unsent` marks a write that has had no attempt, or a post that has had none and was made offline or under a retention.
 * `sendKey` is a write's key as the app gave it.
 */
export type KeptDraft = Draft & { readonly unsent?: boolean; readonly sendKey?: string };

export function encodeDraft(draft: KeptDraft): Uint8Array {
  return toBinary(StoredDraftSchema, create(StoredDraftSchema, { ...draft, checksum: checksum(draft) }));
}

export function decodeDraft(stored: Uint8Array): KeptDraft {
  const draft = ifSound(() => exactText(() => fromBinary(StoredDraftSchema, stored)));
  // The checksum is optional in format 1.
  if (!draft || (draft.checksum.length > 0 && !equal(draft.checksum, checksum(draft))))
    throw damagedError("an unsent post");
  return draft;
}
