import { decodeJwt } from "jose";
import { ifSound, ShardlineError } from "../errors.js";
import { fromUtf8, utf8 } from "../util/bytes.js";
import type { Archive } from "./archive.js";
import { Unclaimed } from "./unclaimed.js";
import type { Writer } from "./writer.js";

const KEY = "user";

/**
 * The one user to whom a storage belongs: the one in whose name its device has posted, or else the first to open it.
 * That opener does not get what it held before, which stays `unclaimed`. Nor does either get its unsent posts,
 * which name no author: another user may have queued them on the same device.
 */
export class Owner {
  /** This client's user is known, and is the storage's. */
  confirmed = false;

  private constructor(
    private readonly writer: Writer,
    readonly unclaimed: Unclaimed,
    private user: string | undefined,
    private recorded: boolean,
  ) {}

  static async load(writer: Writer, archive: Archive, device: string): Promise<Owner> {
    const stored = await writer.storage.get(KEY);
    if (stored) return new Owner(writer, await Unclaimed.load(writer), fromUtf8(stored), true);
    const [user, ...others] = await archive.usersOf(device);
    const proven = others.length === 0 ? user : undefined;
    const hidden = proven === undefined ? await archive.channels() : [];
    return new Owner(writer, await Unclaimed.allPosts(writer, hidden), proven, false);
  }

  /** Returns the refusal, if this is another user. It does not name the owner, who may not want that known. */
  admit(user: string): ShardlineError | undefined {
    this.user ??= user;
    if (user !== this.user) {
      return new ShardlineError("incompatible", `the storage belongs to another user than ${JSON.stringify(user)}`);
    }
    if (!this.confirmed) this.writer.storage.retain?.(KEY, utf8(user));
    this.confirmed = true;
    if (this.recorded) return undefined;
    this.recorded = true;
    this.writer.writeFirst(() => [{ put: KEY, value: utf8(user) }, this.unclaimed.record()]);
    return undefined;
  }

  /**
   * No bridge takes a grant that names nobody, so such a one is let through to be told why.
   * Another device's does not say who uses this one, so it throws unless it names the owner.
   */
  admitGrant(token: string, device: string): ShardlineError | undefined {
    const claims = ifSound(() => decodeJwt(token.trim())) ?? {};
    const { sub: user, identity = device } = claims;
    if (!user || typeof user !== "string") return undefined;
    if (user !== this.user && identity !== device) throw new Error(`bad grant: its identity is not ${device}`);
    const refusal = this.admit(user);
    if (!refusal) this.unclaimed.reveal(claims);
    return refusal;
  }
}
