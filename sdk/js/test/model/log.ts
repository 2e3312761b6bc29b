import { bigEndian, concat, utf8 } from "../../src/bytes.js";
import { Run } from "../../src/chain.js";
import type { Send } from "../../src/gen/wire_pb.js";

export const idOf = (seq: number) => concat(new Uint8Array(8), bigEndian(seq, 8));

/** One channel's saved messages. */
export class Log {
  private readonly keys: string[] = [];
  private readonly records: Uint8Array[] = [];

  constructor(private readonly channel: string) {}

  get head(): number {
    return this.keys.length;
  }

  /** Returns the post's `seq`, or 0 if the one before it is not saved. */
  save({ key, salt, payload, behind }: Send): number {
    if (!this.keys.includes(key) && (!behind || this.keys.includes(behind.key))) {
      const names = concat(new Uint8Array(32), [0, utf8(key).length], utf8(key));
      const body = concat([1], idOf(this.keys.push(key)), names, salt, payload);
      this.records.push(concat(bigEndian(body.length, 4), body));
    }
    return this.keys.indexOf(key) + 1;
  }

  since(after: number): Run {
    const before = new Run(this.channel, 0, new Uint8Array(32), concat(...this.records.slice(0, after)));
    return new Run(this.channel, after, before.hashAt(after), concat(...this.records.slice(after)));
  }
}
