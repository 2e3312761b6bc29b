import { base64url } from "jose";
import type { Bytes } from "../util/bytes.js";
import { agree, chooseSignatures } from "./primitives.js";
import { PublicKey } from "./public-key.js";
import { Salts } from "./salts.js";

/** This device's key pair. */
export class Identity {
  private constructor(
    readonly key: PublicKey,
    readonly sign: (statement: Bytes) => Promise<Bytes>,
    readonly salts: Salts,
    /** Returns a secret that only this device and the holder of another key can work out. */
    readonly agree: (other: PublicKey) => Uint8Array,
  ) {}

  static async fromSeed(seed: Uint8Array): Promise<Identity> {
    const { publicKey, sign } = await (await chooseSignatures()).keyPair(seed);
    return new Identity(new PublicKey(base64url.encode(publicKey)), sign, new Salts(seed), (other) =>
      agree(seed, other.bytes),
    );
  }
}
