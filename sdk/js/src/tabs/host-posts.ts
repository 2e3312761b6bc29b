import type { Client } from "../client.js";
import { maybeSavedError, ShardlineError } from "../errors.js";
import type { Internals } from "../internals.js";
import { toBytes } from "../limits.js";
import type { Cancellation, Hosted, Post, SendOptions } from "../sending/post.js";
import type { StateOptions } from "../state/write.js";
import { type Bar, Ledger } from "./ledger.js";
import type { Timing } from "./messages.js";
import { OldHosts } from "./old-hosts.js";
import { packEnded } from "./pack.js";

type Content = Uint8Array | string;

/** A post as the call that makes it describes it. */
type Call = Pick<Post, "channel" | "key" | "payload" | "deletes" | "writes" | "as">;

const subjectOf = ({ channel, as, key, deletes, writes }: Call) => [channel, as, deletes ?? key, writes?.name];
const timed = <Options>(options: Options, tabCall: Timing): Hosted<Options> => ({ ...options, tabCall });

function writeOf(channel: string, name: string, options: StateOptions, value?: Uint8Array): Call {
  const { key = "", as, about, shared = false } = options;
  return { channel, key, as, payload: new Uint8Array(), writes: { name, about, shared, value } };
}

/**
 * Puts the tabs' posts into the outbox. A tab that was paused makes its calls late, and maybe for a second time. Meanwhile
 * the post may have been saved or cancelled. A write goes before those to its entry that were called later.
 */
export class HostPosts {
  private readonly ledger: Ledger;
  private readonly oldHosts: OldHosts;
  private turn: Promise<unknown> = Promise.resolve();
  private noted = Promise.resolve();

  constructor(
    private readonly client: Client,
    private readonly internals: Internals,
    alone: boolean,
  ) {
    this.ledger = new Ledger(internals.writer);
    this.oldHosts = new OldHosts(internals.writer, internals.networkMs);
    if (alone) {
      this.ledger.clear();
      internals.outbox.forgetCalls();
    }
    client.on("post", (post) => {
      if (post.state !== "failed") return;
      const bar = { at: Date.now(), code: post.error?.code ?? "cancelled", maybeSaved: post.maybeSaved };
      this.noted = this.ledger.note(subjectOf(post), bar);
    });
  }

  async send(timing: Timing, channel: string, content: Content, options: SendOptions) {
    const call = { channel, key: options.key ?? "", as: options.as, payload: toBytes("the payload", content) };
    return this.enter(timing, call, () => this.client.send(channel, call.payload, timed(options, timing)));
  }

  async delete(timing: Timing, channel: string, id: string, options?: SendOptions) {
    const call = { channel, key: "", as: options?.as, payload: new Uint8Array(), deletes: id };
    return this.enter(timing, call, () => this.client.delete(channel, id, options));
  }

  async setState(timing: Timing, channel: string, name: string, content: Content, options: StateOptions) {
    const call = writeOf(channel, name, options, toBytes("the value", content));
    return this.enter(timing, call, () => this.client.setState(channel, name, content, timed(options, timing)));
  }

  async clearState(timing: Timing, channel: string, name: string, options: StateOptions) {
    const call = writeOf(channel, name, options);
    return this.enter(timing, call, () => this.client.clearState(channel, name, timed(options, timing)));
  }

  /** It answers once a late repeat of the post would find that it has ended. */
  async cancel(post: Post): Promise<Cancellation> {
    await this.turn;
    const outcome = await this.client.cancel(post);
    await this.noted;
    return outcome;
  }

  /** Calls enter in their order, though a late one first reads the ledger. */
  private async enter(timing: Timing, call: Call, add: () => Promise<Post>): Promise<unknown> {
    const entered = this.turn.then(async () => {
      const bar = timing.late && (await this.barTo(call, timing));
      if (bar) return { post: this.ended(call, bar) };
      const post = timing.repeated ? this.addInDoubt(call, add) : add();
      if (call.writes) void this.oldHosts.note(call, subjectOf(call), timing.calledAt, post);
      return { post };
    });
    this.turn = entered.catch(() => {});
    return (await entered).post;
  }

  private async barTo(call: Call, { calledAt, repeated }: Timing): Promise<Bar | undefined> {
    const failure = repeated ? await this.ledger.find(subjectOf(call)) : undefined;
    const overtaken = call.writes && (await this.oldHosts.tookLater(call, calledAt));
    const superseded = overtaken ? ({ at: calledAt, code: "superseded", maybeSaved: repeated } as const) : undefined;
    const bar = failure && failure.at >= calledAt ? failure : superseded;
    const subject = JSON.stringify(subjectOf(call));
    // One that is in the outbox has its place there.
    return bar && !this.client.outbox.some((post) => JSON.stringify(subjectOf(post)) === subject) ? bar : undefined;
  }

  private ended(call: Call, { code, maybeSaved }: Bar): unknown {
    const cause = code === "superseded" ? "a later write has changed the entry" : "the post has ended";
    const error = new ShardlineError(code, `${cause} while this tab was paused`);
    return packEnded({ ...call, maybeSaved, error });
  }

  /** An earlier host may have had it saved. */
  private async addInDoubt({ key }: Call, add: () => Promise<Post>): Promise<Post> {
    const post = await add().catch((error) =>
      Promise.reject(error.code === "outbox_full" ? maybeSavedError(error, key) : error),
    );
    this.internals.outbox.doubt(post);
    return post;
  }
}
