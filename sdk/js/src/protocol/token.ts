// A token spares a shard's bridges the checks of this device's signatures when it returns.
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import type { Token, TokenClaims } from "../gen/wire_pb.js";
import { bigEndian, concat, utf8, view } from "../util/bytes.js";

const encode = ({ maker, expiresMs, checked }: TokenClaims) =>
  concat(bigEndian(maker, 4), bigEndian(Number(expiresMs), 8), ...checked);

/** Returns the token with its secrets in the clear. It needs what this device shares with the token's maker. */
export function decrypt(token: Token, shared: Uint8Array): Token {
  const claims = token.claims ? encode(token.claims) : [];
  const secrets = token.secrets.map((secret) => {
    const pad = hmac(sha256, shared, concat(utf8("shardline token pad\0"), bigEndian(secret.bridge, 4), claims));
    return { ...secret, encrypted: pad.map((byte, i) => byte ^ (secret.encrypted[i] ?? 0)) };
  });
  return { ...token, secrets };
}

/** What a decrypted token gives a bridge beside the signature of a statement, if it is good for that bridge. */
export function show(token: Token | undefined, bridge: Uint8Array, statement: Uint8Array) {
  const secret = token?.secrets.find((one) => one.bridge === view(bridge).getUint32(0));
  return secret && { claims: token?.claims, mac: hmac(sha256, secret.encrypted, statement) };
}
