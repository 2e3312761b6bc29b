import type { MessageInitShape } from "@bufbuild/protobuf";
import type { WaitStart } from "../connection/download.js";
import type { Link } from "../connection/link.js";
import { ShardlineError } from "../errors.js";
import type { Page, QuerySchema, ReadEnd, Span, Spans } from "../gen/wire_pb.js";
import { MAX_FRAME_BYTES } from "../limits.js";
import type { Run } from "../protocol/chain.js";
import { inflate } from "../protocol/inflate.js";
import type { NetworkMap } from "../protocol/netmap.js";
import { fromProblem } from "../protocol/problem.js";
import { concat } from "../util/bytes.js";
import { pingIfLate, type Waiting } from "./request-wait.js";
import { CreditWindow } from "./window.js";

/** A bridge allows 32 on a link. Each kind gets its own share, so that neither starves the other. */
const MAX_OF_EACH_KIND = 15;
/** Enough for a screenful of many channels to come in one round trip. */
const URGENT_WINDOW_BYTES = 4 << 20;
/** Catch-up gives way to urgent reads for this long at a stretch, so that they cannot starve it. */
const YIELD_MS = 1000;
const STALL_MS = 45_000;

export type Query = MessageInitShape<typeof QuerySchema> & { channel: string };

export interface Reader {
  readonly queries: Query[];
  /** Someone is waiting to see it, so catch-up yields the link. */
  readonly urgent: boolean;
  spans(spans: Span[]): void;
  /** Credit returns when the promise resolves. */
  page(query: number, run: Run): Promise<void> | undefined;
  end(error?: ShardlineError): void;
}

interface Open extends Waiting {
  reader: Reader;
  link: Link;
  window: CreditWindow;
  /** Pages that the reader has not finished with. */
  unconsumed: number;
  /** The start of the next page. */
  slices: Uint8Array[];
  /** Its wait since it was last active. */
  wait?: WaitStart;
}

/** The reads in progress, and their credit. */
export class Reads {
  /** When a read last got a range. That may have no pages, and yet the wait for a place moves on. */
  locatedAt = -Infinity;
  private readonly open = new Map<bigint, Open>();
  private lastId = 0n;
  private unhinderedAt = 0;
  private pagedAt = 0;
  /** How late the primary says that it is. Pings would make it later. */
  slackMs = 0;

  get urgent(): boolean {
    return this.count(true) > 0;
  }

  /** Since when a link has left a ping unanswered, while a request waits there and nothing is ahead of the answer. */
  ignoredSince(link: Link, watchIsLate = false): number | undefined {
    const waiting = watchIsLate || [...this.open.values()].some((read) => read.link === link && read.pings > 0);
    return waiting && link.askedAt !== undefined ? Math.max(link.askedAt, this.pagedAt) : undefined;
  }

  hasRoom(urgent: boolean): boolean {
    return this.count(urgent) < MAX_OF_EACH_KIND;
  }

  start(link: Link, reader: Reader): void {
    const id = ++this.lastId;
    const window = new CreditWindow(reader.urgent ? URGENT_WINDOW_BYTES : undefined);
    this.open.set(id, { reader, link, window, unconsumed: 0, slices: [], activeAt: performance.now(), pings: 0 });
    const { queries } = reader;
    link.send({ case: "read", value: { id, queries, window: window.initial, inflates: true, takesSlices: true } });
  }

  cancel(reader: Reader, error: ShardlineError): void {
    for (const [id, read] of this.open) {
      if (read.reader !== reader) continue;
      read.link.send({ case: "readEnd", value: { id } });
      this.finish(id, error);
    }
  }

  cancelAll(reason: string): void {
    for (const { reader } of [...this.open.values()]) this.cancel(reader, new ShardlineError("unavailable", reason));
  }

  tick(now: number): void {
    if (!this.urgent) this.unhinderedAt = now;
    const yielding = this.urgent && now - this.unhinderedAt < YIELD_MS;
    for (const [id, read] of this.open) {
      const { reader, link, window } = read;
      if (read.unconsumed > 0) this.touch(read, now);
      pingIfLate(read, link, now - this.slackMs);
      read.wait ??= link.download.waitFrom(read.activeAt);
      const stalled = link.closed || now - Math.max(read.activeAt, link.excusedUntil(read.wait)) > STALL_MS;
      if (stalled) this.cancel(reader, new ShardlineError("unavailable", "a read stalled"));
      else if (!yielding || reader.urgent) this.credit(id, link, window.grant(now, link.rttMs));
    }
  }

  takeSpans({ id, spans }: Spans): void {
    const read = this.open.get(id);
    if (!read) return;
    if (spans.length !== read.reader.queries.length) throw new Error("the spans do not match the queries");
    this.touch(read, performance.now());
    if (spans.some(({ problem }) => !problem)) this.locatedAt = read.activeAt;
    read.reader.spans(spans);
  }

  async takePage({ id, query, run: frame, deflated, recordBytes, slice }: Page, map: NetworkMap): Promise<void> {
    const read = this.open.get(id);
    if (!read) return;
    if (slice.length > 0) return this.takeSlice(read, slice);
    if (!frame || frame.channel !== read.reader.queries[query]?.channel) throw new Error("a page fits no query");
    const whole = (end: Uint8Array) => (read.slices.length > 0 ? concat(...read.slices.splice(0), end) : end);
    frame.records = deflated.length > 0 ? inflate(whole(deflated), recordBytes) : whole(frame.records);
    const run = await map.check(frame);
    if (!this.open.has(id)) return;
    if (frame.seal?.epoch !== map.epochOf(run.channel)) {
      return this.cancel(read.reader, new ShardlineError("unavailable", "a page is from another epoch"));
    }
    this.touch(read, performance.now());
    this.pagedAt = read.activeAt;
    read.unconsumed++;
    void Promise.resolve(read.reader.page(query, run)).then(() => {
      const now = performance.now();
      read.unconsumed--;
      read.window.consumed(run.bytes.length, now);
      this.tick(now);
    });
  }

  takeEnd({ id, problem }: ReadEnd): void {
    this.finish(id, problem && fromProblem(problem));
  }

  private takeSlice(read: Open, slice: Uint8Array): void {
    read.slices.push(slice);
    const bytes = read.slices.reduce((sum, { length }) => sum + length, 0);
    if (bytes > MAX_FRAME_BYTES) throw new Error("a page's slices are over the limit of a frame");
    this.touch(read, performance.now());
    this.pagedAt = read.activeAt;
  }

  private touch(read: Open, now: number): void {
    read.activeAt = now;
    read.pings = 0;
    read.wait = undefined;
  }

  private credit(id: bigint, link: Link, bytes: number): void {
    if (bytes > 0 && this.open.has(id)) link.send({ case: "credit", value: { id, bytes } });
  }

  private finish(id: bigint, error?: ShardlineError): void {
    const read = this.open.get(id);
    this.open.delete(id);
    read?.reader.end(error);
  }

  private count(urgent: boolean): number {
    return [...this.open.values()].filter(({ reader }) => reader.urgent === urgent).length;
  }
}
