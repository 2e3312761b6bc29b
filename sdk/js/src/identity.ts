import { base64url } from "jose";
import { type Bytes, concat } from "./bytes.js";
import { ShardlineError } from "./errors.js";

export const KEY_BYTES = 32;
// WebCrypto takes a private key only wrapped: this is PKCS #8 for Ed25519, up to the seed.
const PKCS8_HEADER = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/** An Ed25519 public key: a network's, a bridge's or a device's. */
export class PublicKey {
  readonly bytes: Bytes;
  /** Unpadded base64url. */
  readonly text: string;
  private imported?: Promise<CryptoKey>;

  constructor(text: string) {
    this.text = text.trim();
    if (!/^[\w-]{43}$/.test(this.text)) {
      const shown = JSON.stringify(text.slice(0, 60));
      throw new ShardlineError("invalid", `${shown} is not a public key: want 43 characters of base64url`);
    }
    this.bytes = concat(base64url.decode(this.text));
  }

  cryptoKey(): Promise<CryptoKey> {
    this.imported ??= crypto.subtle.importKey("raw", this.bytes, "Ed25519", false, ["verify"]);
    return this.imported;
  }

  async verify(statement: Bytes, signature: Uint8Array): Promise<boolean> {
    return crypto.subtle.verify("Ed25519", await this.cryptoKey(), concat(signature), statement);
  }
}

/** This device's key pair. */
export class Identity {
  private constructor(
    readonly key: PublicKey,
    private readonly secret: CryptoKey,
  ) {}

  static async fromSeed(seed: Uint8Array): Promise<Identity> {
    const secret = await crypto.subtle.importKey("pkcs8", concat(PKCS8_HEADER, seed), "Ed25519", true, ["sign"]);
    const { x = "" } = await crypto.subtle.exportKey("jwk", secret);
    return new Identity(new PublicKey(x), secret);
  }

  async sign(statement: Bytes): Promise<Bytes> {
    return new Uint8Array(await crypto.subtle.sign("Ed25519", this.secret, statement));
  }
}
