import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { damagedError, ifSound, ShardlineError } from "../errors.js";
import { type Ticket, TicketSchema, type Token, TokenSchema } from "../gen/wire_pb.js";
import { Identity } from "../protocol/identity.js";
import { NetworkMap } from "../protocol/netmap.js";
import { KEY_BYTES, type PublicKey } from "../protocol/public-key.js";
import { decrypt } from "../protocol/token.js";
import { getSpare, under } from "../storage/storage.js";
import { bigEndian, concat, equal, fromUtf8, randomBytes, utf8, view } from "../util/bytes.js";
import type { Writer } from "./writer.js";

/** What a device remembers of itself: its key, the map, and its shard with the pass back into it. */
export class Profile {
  map?: NetworkMap;
  shard?: number;
  /** Decrypted. */
  token?: Token;
  private pass?: Ticket;

  private constructor(
    private readonly writer: Writer,
    readonly identity: Identity,
  ) {}

  static async load(writer: Writer, network: PublicKey): Promise<Profile> {
    const { storage } = writer;
    // A bridge gives the map and the pass again, and the map shows the network, so their damage must not cost the outbox.
    const spares = ["network", "map", "pass", "token"].map((key) => getSpare(storage, key));
    const [stored, owner, signedMap, pass, token] = await Promise.all([storage.get("seed"), ...spares]);
    const map = signedMap && (await NetworkMap.restore(fromUtf8(signedMap), network).catch(() => undefined));
    const known = owner && equal(owner, network.bytes);
    // A mistyped key does not claim a storage that has neither met its network nor holds a post for it.
    if (owner && !known && !map && (signedMap || (await storage.last(under("outbox/"), 1)).length > 0)) {
      if (owner.length !== KEY_BYTES) throw damagedError("the network's key");
      throw new ShardlineError("incompatible", `the storage belongs to another network than ${network.text}`);
    }
    const seed = stored ?? randomBytes(KEY_BYTES);
    if (seed.length !== KEY_BYTES) throw damagedError("the device's key");
    const fresh = [
      { put: "seed", value: seed },
      { put: "network", value: network.bytes },
    ];
    if (!stored || !known) await writer.write(fresh, true);
    for (const { put, value } of fresh) storage.retain?.(put, value);
    const profile = new Profile(writer, await Identity.fromSeed(seed));
    profile.map = map;
    profile.shard = pass && ifSound(() => view(pass).getUint32(0));
    if (pass && profile.shard !== undefined) profile.pass = ifSound(() => fromBinary(TicketSchema, pass.subarray(4)));
    profile.token = token && ifSound(() => fromBinary(TokenSchema, token));
    return profile;
  }

  passFor(shard: number | undefined): Ticket | undefined {
    return shard === this.shard ? this.pass : undefined;
  }

  saveMap(map: NetworkMap): void {
    void this.writer.write([{ put: "map", value: utf8(map.signed) }]);
  }

  saveToken(token: Token, maker: PublicKey): void {
    this.token = decrypt(token, this.identity.agree(maker));
    void this.writer.write([{ put: "token", value: toBinary(TokenSchema, this.token) }]);
  }

  savePass(shard: number | undefined, pass: Ticket): void {
    this.shard = shard;
    this.pass = pass;
    void this.writer.write([{ put: "pass", value: concat(bigEndian(shard ?? 0, 4), toBinary(TicketSchema, pass)) }]);
  }
}
