// What keys sign. Each statement begins with its own label, so that a signature serves one purpose.
import { type Ack, Kind } from "../gen/wire_pb.js";
import { type Bytes, bigEndian, concat, utf8 } from "../util/bytes.js";
import type { Run } from "./chain.js";
import type { PublicKey } from "./public-key.js";
import { sha256 } from "./sha256.js";

/** What a sender signs. It is the same in every attempt. */
export interface Draft {
  readonly channel: string;
  readonly key: string;
  readonly salt: Uint8Array;
  readonly payload: Uint8Array;
  /** The payload is the ID of a message to delete. */
  readonly deletion?: boolean;
  /** The key and the payload are those of a write to the channel's state. */
  readonly keyed?: boolean;
  /** The user that the sender acts for. */
  readonly as?: string;
}

export function counted(name: string): Bytes {
  const bytes = utf8(name);
  return concat([bytes.length], bytes);
}

export function sealStatement(network: PublicKey, epoch: number, run: Run): Bytes {
  const head = concat(bigEndian(epoch, 4), bigEndian(run.through, 8), run.hashAt(run.through));
  return concat(utf8("shardline seal\0"), network.bytes, counted(run.channel), head);
}

const SALT_BYTES = 16;
const HASH_BYTES = 32;

/** What must have been signed for a seal's statement to hold: the root of the round that its proof leads to. */
export function provedStatement(network: PublicKey, statement: Bytes, proof: Uint8Array): Bytes {
  if (proof.length === 0) return statement;
  if (proof.length % HASH_BYTES !== SALT_BYTES) throw new Error("a seal's proof is malformed");
  let hash = sha256(concat([0], proof.subarray(0, SALT_BYTES), statement));
  for (let at = SALT_BYTES; at < proof.length; at += HASH_BYTES) {
    const sibling = proof.subarray(at, at + HASH_BYTES);
    const first = hash.findIndex((byte, i) => byte !== sibling[i]);
    const inOrder = (hash[first] ?? 0) <= (sibling[first] ?? 0);
    hash = sha256(inOrder ? concat([1], hash, sibling) : concat([1], sibling, hash));
  }
  return concat(utf8("shardline round\0"), network.bytes, counted(""), hash);
}

export function sendStatement(network: PublicKey, { channel, key, salt, payload, deletion, keyed, as }: Draft): Bytes {
  const label = deletion ? "shardline delete\0" : keyed ? `shardline kind ${Kind.STATE}\0` : "shardline send\0";
  return concat(utf8(label), network.bytes, counted(channel), counted(key), sha256(salt, payload), utf8(as ?? ""));
}

/** The sender's signature leaves out the later writes, so an answer that rests on those has them. */
export function receiptStatement(
  sendSignature: Uint8Array,
  epoch: number,
  { id, savedBy, overtaken }: Ack,
  later: readonly { key?: string; salts?: Uint8Array[] }[] = [],
): Bytes {
  const named = overtaken
    ? [utf8(""), ...later.flatMap(({ key = "", salts = [] }) => [utf8(key), concat(...salts)])]
    : [];
  const parts = [id, ...savedBy.map(utf8), ...named].map((part) => concat(bigEndian(part.length, 4), part));
  return concat(utf8("shardline receipt\0"), sendSignature, bigEndian(epoch, 4), ...parts);
}

export function proofStatement(bridge: Uint8Array, nonce: Uint8Array): Bytes {
  return concat(utf8("shardline link\0"), bridge, nonce);
}
