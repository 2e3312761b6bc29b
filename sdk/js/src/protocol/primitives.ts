// SHA-256 and Ed25519. The platform's are many times as fast as JavaScript's, but React Native has neither.
import * as ed25519 from "@noble/ed25519";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { createSHA256 } from "hash-wasm";
import { base64url } from "jose";
import { type Bytes, concat } from "../util/bytes.js";

export type Hash = (parts: Uint8Array[]) => Uint8Array;
export type Verify = (statement: Bytes, signature: Uint8Array) => Promise<boolean>;

export interface KeyPair {
  readonly publicKey: Uint8Array;
  sign(statement: Bytes): Promise<Bytes>;
}

export interface Signatures {
  keyPair(seed: Uint8Array): Promise<KeyPair>;
  verifier(publicKey: Bytes): Promise<Verify>;
}

// WebCrypto takes a private key only wrapped: this is PKCS #8 for Ed25519, up to the seed.
const PKCS8_HEADER = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

const webCrypto: Signatures = {
  async keyPair(seed) {
    const secret = await crypto.subtle.importKey("pkcs8", concat(PKCS8_HEADER, seed), "Ed25519", true, ["sign"]);
    const { x = "" } = await crypto.subtle.exportKey("jwk", secret);
    const sign = async (statement: Bytes) => new Uint8Array(await crypto.subtle.sign("Ed25519", secret, statement));
    return { publicKey: base64url.decode(x), sign };
  },
  async verifier(publicKey) {
    const key = await crypto.subtle.importKey("raw", publicKey, "Ed25519", false, ["verify"]);
    return (statement, signature) => crypto.subtle.verify("Ed25519", key, concat(signature), statement);
  },
};

const SEED_BYTES = 32;
const SIGNATURE_BYTES = 64;

const noble: Signatures = {
  async keyPair(seed) {
    const secret = concat(seed);
    return {
      publicKey: ed25519.getPublicKey(secret),
      sign: async (statement) => concat(ed25519.sign(statement, secret)),
    };
  },
  async verifier(publicKey) {
    return async (statement, signature) =>
      signature.length === SIGNATURE_BYTES && ed25519.verify(signature, statement, publicKey, { zip215: false });
  },
};

const fromLittleEndian = (bytes: Uint8Array) => bytes.reduceRight((sum, byte) => (sum << 8n) | BigInt(byte), 0n);

/** X25519 of two Ed25519 keys. WebCrypto converts neither, and this is needed only for a new token. */
export function agree(seed: Uint8Array, publicKey: Uint8Array): Uint8Array {
  const { p, n } = ed25519.Point.CURVE();
  const { mod, invert } = ed25519.etc;
  const clamped = (fromLittleEndian(sha512(seed).subarray(0, SEED_BYTES)) & ((1n << 254n) - 8n)) | (1n << 254n);
  const { y } = ed25519.Point.fromBytes(publicKey).multiply(mod(clamped, n)).toAffine();
  const u = mod((1n + y) * invert(mod(1n - y, p), p), p);
  return Uint8Array.from({ length: SEED_BYTES }, (_, i) => Number((u >> BigInt(8 * i)) & 0xffn));
}

/** A polyfill or an older browser may have a `crypto.subtle` without Ed25519, which only a trial shows. */
async function works(signatures: Signatures): Promise<boolean> {
  const sample = new Uint8Array(SEED_BYTES).fill(1);
  const { publicKey, sign } = await signatures.keyPair(sample);
  return (await signatures.verifier(concat(publicKey)))(sample, await sign(sample));
}

async function trySignatures(): Promise<Signatures> {
  if (await works(webCrypto).catch(() => false)) return webCrypto;
  ed25519.hashes.sha512 ??= (bytes) => concat(sha512(bytes));
  return noble;
}

let chosen: Promise<Signatures> | undefined;

export function chooseSignatures(): Promise<Signatures> {
  chosen ??= trySignatures();
  return chosen;
}

/**
 * WebAssembly, because a chain is many small hashes in sequence and WebCrypto charges a task for each.
 * A page can have it and yet be forbidden to compile any.
 */
export async function chooseHash(): Promise<Hash> {
  const hasher = await createSHA256().catch(() => undefined);
  if (!hasher) return (parts) => parts.reduce((hash, part) => hash.update(part), sha256.create()).digest();
  return (parts) => parts.reduce((hash, part) => hash.update(part), hasher.init()).digest("binary");
}
