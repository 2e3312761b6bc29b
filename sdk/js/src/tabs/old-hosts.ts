// A tab that still runs 0.11.0 orders late writes by rows of the ledger, one for each call. It can be the host before
// this one, or the next.
import type { Writer } from "../device/writer.js";
import type { Post } from "../sending/post.js";
import { sortable, under } from "../storage/storage.js";
import { keyOf } from "./ledger.js";

/** How far a stamp can be behind the network time that the client knows. */
const CLOCK_ERROR_MS = 1000;
/** The value of this release's rows, which it need not read. Those of 0.11.0 have a zero. */
const OWN = 1;

type Call = Pick<Post, "channel" | "as" | "writes">;

const rowsOf = ({ channel, as, writes }: Call) =>
  under(`${keyOf([channel, !writes?.shared && as, writes?.name, writes?.about, 0])}/`);

export class OldHosts {
  constructor(
    private readonly writer: Writer,
    private readonly networkMs: () => number,
  ) {}

  /** Whether such a host has taken a write to a call's entry that was called later. */
  async tookLater(call: Call, calledAt: number): Promise<boolean> {
    await this.writer.idle();
    const { from, to } = rowsOf(call);
    const rows = await this.writer.storage.last({ from: from + sortable(calledAt + 1), to }, Infinity);
    return rows.some(([, value]) => value[0] !== OWN);
  }

  /** Leaves a row for such a host, until the write turns out to have written nothing. */
  async note(call: Call, subject: unknown[], calledAt: number, added: Promise<Post>): Promise<void> {
    const { from } = rowsOf(call);
    const to = from + sortable(calledAt);
    const row = to + keyOf(subject);
    void this.writer.write([{ put: row, value: Uint8Array.of(OWN) }]);
    const post = await added.catch(() => undefined);
    const receipt = await post?.saved.catch(() => undefined);
    if (!receipt && post && (post.state !== "failed" || post.maybeSaved)) return;
    const wrote = receipt && this.networkMs() - receipt.time <= Date.now() - calledAt + CLOCK_ERROR_MS;
    void this.writer.write([wrote ? { clear: { from, to } } : { remove: row }]);
  }
}
