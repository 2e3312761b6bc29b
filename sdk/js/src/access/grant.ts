import { decodeJwt, type JWTPayload } from "jose";
import { checkKind, MAX_FRAME_BYTES } from "../limits.js";

/** What a Hello has room for. */
export const MAX_GRANT_BYTES = MAX_FRAME_BYTES - 4096;

/** Its times are network time. */
export interface Grant {
  readonly token: string;
  readonly claims: JWTPayload;
  readonly issuedMs: number;
  readonly renewAtMs: number;
  readonly expiresMs: number;
  /** What a bridge has said of it. One that is revoked only in some channels is not void. */
  verdict?: "accepted" | "void";
}

export function parse(answer: string): Grant {
  checkKind("its result", typeof answer === "string", "the JWT as a string");
  const token = answer.trim();
  if (token.length > MAX_GRANT_BYTES) {
    throw new Error(`the grant is over ${MAX_GRANT_BYTES} bytes: name channels by prefixes or members`);
  }
  const claims = decodeJwt(token);
  const { iat, exp } = claims;
  if (iat === undefined || exp === undefined) throw new Error("the grant lacks an iat or exp claim");
  return {
    token,
    claims,
    issuedMs: Math.floor(iat) * 1000,
    renewAtMs: ((iat + exp) / 2) * 1000,
    expiresMs: exp * 1000,
  };
}
