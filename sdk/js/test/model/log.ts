import { type Content, Kind, type Query } from "../../src/gen/wire_pb.js";
import { Run } from "../../src/protocol/chain.js";
import { type Cursor, cursorFrame, toCursor } from "../../src/protocol/cursor.js";
import { formatId, seqAt, shardAt, timeAt } from "../../src/protocol/id.js";
import { bigEndian, concat, utf8, view } from "../../src/util/bytes.js";

interface Saved extends Required<Omit<Cursor, "ends">> {
  key: string;
  id: Uint8Array;
  record: Uint8Array;
}

/** One channel's saved messages. */
export class Log {
  /** With those that retention has removed. */
  readonly saved: Saved[] = [];
  /** The last seq that retention has removed. */
  gone = 0;
  /** The time that the last rollback took from the home. */
  private lost = { after: 0, until: 0 };

  constructor(
    private readonly channel: string,
    private readonly home: () => { shard: number; epoch: number; time: number },
  ) {}

  get head(): number {
    return this.saved.length;
  }

  /** Returns the post's ID, or nothing if the one before it is not saved. */
  save({ key, salt, payload, behind, kind = Kind.POST }: Pick<Content, "key" | "salt" | "payload"> & Partial<Content>) {
    const find = (wanted: string) => this.saved.find(({ key }) => key === wanted);
    if (!find(key) && (!behind || find(behind.key))) {
      const [{ shard, epoch, time }, seq] = [this.home(), this.head + 1];
      const id = concat(bigEndian(time * 2 ** 16, 8), bigEndian((shard * 4096 + epoch) * 256, 4), bigEndian(seq, 4));
      const names = concat(new Uint8Array(32), [0, utf8(key).length], utf8(key));
      const body = concat([kind + 1], id, names, salt, payload);
      this.saved.push({ seq, epoch, time, key, id, record: concat(bigEndian(body.length, 4), body) });
    }
    return find(key)?.id;
  }

  /** Loses what follows `seq`. */
  cut(seq: number): void {
    this.saved.length = Math.max(Math.min(seq, this.head), this.gone);
    this.lost = { after: this.saved.at(-1)?.time ?? 0, until: this.home().time };
  }

  since(after: number, through = this.head): Run {
    const bytes = (from: number, to: number) => concat(...this.saved.slice(from, to).map(({ record }) => record));
    const before = new Run(this.channel, 0, new Uint8Array(32), bytes(0, after));
    return new Run(this.channel, after, before.hashAt(after), bytes(after, through));
  }

  /** As `finder.span` in internal/home/store/read.go. */
  span(query: Query) {
    let { after, reset } = this.start(query);
    const resetTo = reset ? this.cursorAt(after) : undefined;
    const bounded = query.beforeId.length > 0;
    const before = bounded ? this.count(({ id }) => formatId(id) < formatId(query.beforeId)) : this.head;
    let through = Math.min(Math.max(before, this.gone), query.beforeSeq ? Number(query.beforeSeq) - 1 : Infinity);
    let expiredThrough = after < Math.min(this.gone, through) ? this.gone : 0;
    after = Math.max(after, expiredThrough);
    through = Math.max(through, after);
    const limit = Number(query.limit ?? Infinity);
    const more = limit < through - after;
    if (more && query.newest) after = through - limit;
    else if (more) through = after + limit;
    if (query.newest && (more || limit === 0) && before >= this.gone) expiredThrough = 0;
    return {
      after: this.cursorAt(after),
      through: BigInt(through),
      expiredThrough: BigInt(expiredThrough),
      headId: this.saved.at(-1)?.id,
      epoch: this.home().epoch,
      resetTo,
      more,
    };
  }

  private start({ after, afterId }: Query): { after: number; reset: boolean } {
    if (afterId.length > 0) {
      // Another home's ID is a mere time.
      const [time, own] = [timeAt(view(afterId), 0), shardAt(view(afterId), 0) === this.home().shard];
      const reset = own && seqAt(view(afterId), 0) > 0 && this.lost.after < time && time <= this.lost.until;
      return { after: this.count(({ id }) => formatId(id) <= formatId(afterId)), reset };
    }
    const { seq, time = Infinity } = toCursor(after);
    const shared = this.count((saved) => saved.seq <= seq && saved.time <= time);
    return { after: shared, reset: shared < seq };
  }

  private count(holds: (saved: Saved) => boolean): number {
    return this.saved.filter(holds).length;
  }

  private cursorAt(seq: number) {
    return cursorFrame(this.saved[seq - 1] ?? toCursor());
  }
}
