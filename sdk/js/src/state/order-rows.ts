// How the order of writes is stored. A row names its entry and its write only by digests.
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { ifSound, isDamage } from "../errors.js";
import { type StoredOrder, StoredOrderSchema } from "../gen/draft_pb.js";
import type { Receipt } from "../sending/post.js";
import type { Riders } from "../sending/riders.js";
import { type Storage, under } from "../storage/storage.js";

const PREFIX = "order/";

/** What is known of a write and its repeats. */
export interface Write {
  readonly entry: string;
  readonly name: string;
  /** The number of its first try in the outbox. */
  readonly number: number;
  readonly key: string;
  /** The home has had a record under its key, and so decides its repeats. */
  keyUsed: boolean;
  /** The salts with which it may have been saved. With `anySalt`, they are too many or not all known. */
  salts: Uint8Array[];
  anySalt: boolean;
  /** When a tab first called it. It then has a row from that call until a later write is saved, since another tab may be paused. */
  calledAt?: number;
  /** The answer that such a write has had through a bridge up to 0.9.0. */
  answer?: Saved["receipt"];
}

/** The latest write to an entry that a try has saved. */
export interface Saved {
  readonly number: number;
  readonly receipt: Omit<Receipt, "channel">;
}

export class OrderRows {
  constructor(private readonly riders: Riders) {}

  /** The writes come in the order of their numbers. Damage to the rows must not keep the client from its messages. */
  static async load(storage: Storage): Promise<{ writes: Write[]; saved: Map<string, Saved> }> {
    const rows = await storage
      .last(under(PREFIX), Infinity)
      .catch((error) => (isDamage(error) ? [] : Promise.reject(error)));
    const [writes, saved] = [[] as Write[], new Map<string, Saved>()];
    for (const [path, bytes] of rows) {
      const [entry = "", name] = path.slice(PREFIX.length).split("/");
      const row = ifSound(() => fromBinary(StoredOrderSchema, bytes));
      const receipt = row?.receipt && ifSound(() => JSON.parse(row.receipt));
      if (row && name) writes.push({ ...row, entry, name, answer: receipt || undefined });
      else if (row && receipt) saved.set(entry, { number: row.number, receipt });
    }
    return { writes: writes.sort((a, b) => a.number - b.number), saved };
  }

  putWrite(write: Write): void {
    this.put(`${write.entry}/${write.name}`, { ...write, receipt: write.answer && JSON.stringify(write.answer) });
  }

  removeWrite({ entry, name }: Write): void {
    this.riders.remove(`${PREFIX}${entry}/${name}`);
  }

  putSaved(entry: string, { number, receipt }: Saved): void {
    this.put(entry, { number, receipt: JSON.stringify(receipt) });
  }

  removeSaved(entry: string): void {
    this.riders.remove(PREFIX + entry);
  }

  private put(path: string, row: Partial<Omit<StoredOrder, "$typeName">>): void {
    this.riders.put(PREFIX + path, toBinary(StoredOrderSchema, create(StoredOrderSchema, row)));
  }
}
