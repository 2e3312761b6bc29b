import { base64url } from "jose";
import { ShardlineError } from "../errors.js";
import { type Bytes, concat } from "../util/bytes.js";
import { chooseSignatures, type Verify } from "./primitives.js";

export const KEY_BYTES = 32;

/** An Ed25519 public key: a network's, a bridge's or a device's. */
export class PublicKey {
  readonly bytes: Bytes;
  /** Unpadded base64url. */
  readonly text: string;
  private verifier?: Promise<Verify>;

  constructor(text: string) {
    this.text = text.trim();
    if (!/^[\w-]{43}$/.test(this.text)) {
      const shown = JSON.stringify(text.slice(0, 60));
      throw new ShardlineError("invalid", `${shown} is not a public key: want 43 characters of base64url`);
    }
    this.bytes = concat(base64url.decode(this.text));
  }

  async verify(statement: Bytes, signature: Uint8Array): Promise<boolean> {
    this.verifier ??= chooseSignatures().then((signatures) => signatures.verifier(this.bytes));
    return (await this.verifier)(statement, signature);
  }
}
