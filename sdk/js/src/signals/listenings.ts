import { Appeal, type Review } from "../access/appeal.js";
import type { Uplink } from "../connection/uplink.js";
import type { Heard, Problem } from "../gen/wire_pb.js";
import { checkCount, checkKind, checkName, MAX_CHANNELS } from "../limits.js";
import { fromProblem } from "../protocol/problem.js";
import { Backoff } from "../util/backoff.js";
import { Hearing, type Listener, type SignalHandler } from "./listener.js";
import { unanswered } from "./signaller.js";

/** This long without a first answer stalls a channel. */
const ANSWER_MS = 5000;

interface Listening {
  readonly number: bigint;
  readonly channel: string;
  readonly online: boolean;
  /** Those that count who is online in one channel share a listening. */
  readonly hearings: Set<Hearing>;
  readonly appeal: Appeal;
  readonly backoff: Backoff;
  review?: Review;
}

/** Asks the primary for signals and online counts, again on each link. Each listener gets its own first answer. */
export class Listenings {
  private readonly all = new Map<bigint, Listening>();
  private readonly counting = new Map<string, Listening>();
  /** What the primary has yet to be told. */
  private readonly due = new Set<Listening>();
  private drops: bigint[] = [];
  private readonly unansweredSince = new Map<Listening, number>();
  private lastNumber = 0n;

  constructor(
    private readonly uplink: Pick<Uplink, "primary" | "grants">,
    private readonly wake: () => void,
  ) {}

  /** Throws unless the online users of these channels can be counted too. */
  checkRoomToCount(channels: readonly string[]): void {
    this.checkRoom(channels.filter((channel) => !this.counting.has(channel)).length);
  }

  add(channel: string, handler: SignalHandler, online = false): Listener {
    checkName("channel name", channel);
    checkKind("the handler", typeof handler === "function", "a function");
    const listening = (online && this.counting.get(channel)) || this.begin(channel, online);
    const hearing = new Hearing(handler, online);
    listening.hearings.add(hearing);
    this.askAfresh(listening);
    this.wake();
    const close = () => {
      if (listening.hearings.delete(hearing) && listening.hearings.size === 0) this.drop(listening);
      void hearing.close();
    };
    return { ready: hearing.ready.promise, close };
  }

  private checkRoom(more: number): void {
    checkCount("the number of channels with signals or online counts", this.all.size + more, 2 * MAX_CHANNELS);
  }

  private begin(channel: string, online: boolean): Listening {
    this.checkRoom(1);
    const appeal = new Appeal(this.uplink.grants, { channel, rights: ["read"] });
    const hearings = new Set<Hearing>();
    const listening = { number: ++this.lastNumber, channel, online, hearings, appeal, backoff: new Backoff() };
    this.all.set(listening.number, listening);
    if (online) this.counting.set(channel, listening);
    return listening;
  }

  attached(): void {
    this.drops = [];
    for (const listening of this.all.values()) this.askAfresh(listening);
  }

  tick(now: number): void {
    const { primary } = this.uplink;
    if (!primary?.welcomed) this.endIfBanned();
    for (const [listening, since] of this.unansweredSince) {
      if (now - since < ANSWER_MS) continue;
      this.unansweredSince.delete(listening);
      for (const hearing of listening.hearings) hearing.stall(unanswered());
    }
    if (!primary) return;
    const adds = [...this.due]
      .filter(({ backoff }) => now >= backoff.notBefore)
      .map((listening) => {
        this.due.delete(listening);
        listening.review = listening.appeal.attempt();
        const { channel, number, online } = listening;
        return { channel, number, signals: !online, online };
      });
    if (adds.length + this.drops.length > 0)
      primary.send({ case: "listen", value: { adds, drops: this.drops.splice(0) } });
  }

  take({ boards }: Heard): void {
    for (const board of boards) {
      const listening = this.all.get(board.number);
      if (!listening) continue;
      this.unansweredSince.delete(listening);
      if (board.problem) {
        this.takeRefusal(listening, board.problem);
      } else {
        listening.appeal.succeeded();
        listening.backoff.reset();
        for (const hearing of listening.hearings) hearing.take(board, performance.now());
      }
    }
  }

  async closeAll(): Promise<void> {
    await Promise.all(
      [...this.all.values()].flatMap(({ hearings }) => [...hearings].map((hearing) => hearing.close())),
    );
  }

  private askAfresh(listening: Listening): void {
    this.due.add(listening);
    this.unansweredSince.set(listening, performance.now());
  }

  private takeRefusal(listening: Listening, problem: Problem): void {
    const error = fromProblem(listening.review?.(problem) ?? problem);
    if (error.transient) {
      listening.backoff.fail(performance.now());
      this.due.add(listening);
      for (const hearing of listening.hearings) hearing.stall(error);
    } else {
      this.drop(listening);
      for (const hearing of listening.hearings) hearing.end(error);
    }
  }

  /** No bridge admits a user who is banned from all channels, so no request would bring the denial. */
  private endIfBanned(): void {
    if (!this.uplink.grants.ban?.whole) return;
    for (const listening of this.all.values()) {
      const denial = listening.appeal.shutOut();
      if (!denial) continue;
      this.drop(listening);
      for (const hearing of listening.hearings) hearing.end(denial);
    }
  }

  private drop(listening: Listening): void {
    this.all.delete(listening.number);
    if (this.counting.get(listening.channel) === listening) this.counting.delete(listening.channel);
    this.due.delete(listening);
    this.unansweredSince.delete(listening);
    if (listening.review) this.drops.push(listening.number);
    this.wake();
  }
}
