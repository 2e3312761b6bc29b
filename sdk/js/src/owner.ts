import { decodeJwt } from "jose";
import { fromUtf8, utf8 } from "./bytes.js";
import { ifSound, ShardlineError } from "./errors.js";
import type { Writer } from "./writer.js";

const KEY = "user";

/** The one user to whom a storage belongs: the first that opened it, by the `user` option or by a grant. */
export class Owner {
  /** This client's user is known, and is the storage's. */
  confirmed = false;
  private recorded: boolean;

  private constructor(
    private readonly writer: Writer,
    private user: string | undefined,
  ) {
    this.recorded = user !== undefined;
  }

  static async load(writer: Writer): Promise<Owner> {
    const stored = await writer.storage.get(KEY);
    return new Owner(writer, stored && fromUtf8(stored));
  }

  /** The storage is somebody's, and nothing has shown yet whether this client's user is that one. */
  get inDoubt(): boolean {
    return this.user !== undefined && !this.confirmed;
  }

  /** Returns the refusal, if this is another user. It does not name the owner, who may not want that known. */
  admit(user: string): ShardlineError | undefined {
    this.user ??= user;
    if (user !== this.user) {
      return new ShardlineError("incompatible", `the storage belongs to another user than ${JSON.stringify(user)}`);
    }
    this.confirmed = true;
    if (this.recorded) return undefined;
    this.recorded = true;
    this.writer.write([{ put: KEY, value: utf8(user) }], true).catch(() => {
      this.recorded = false;
    });
    return undefined;
  }

  /** No bridge takes a grant that names nobody, so such a one is let through to be told why. */
  admitGrant(token: string): ShardlineError | undefined {
    const user = ifSound(() => decodeJwt(token.trim()).sub);
    return user && typeof user === "string" ? this.admit(user) : undefined;
  }
}
