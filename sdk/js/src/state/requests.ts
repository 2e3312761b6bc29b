import type { Appeal, Review } from "../access/appeal.js";
import type { WaitStart } from "../connection/download.js";
import type { Link } from "../connection/link.js";
import type { Uplink } from "../connection/uplink.js";
import { ShardlineError } from "../errors.js";
import type { Present, ReadEnd, StatePage } from "../gen/wire_pb.js";
import { fromProblem } from "../protocol/problem.js";
import { Backoff } from "../util/backoff.js";
import { Deferred } from "../util/deferred.js";
import type { QueryFrame } from "./query.js";

/** How long an answer may take, besides round trips. A bridge holds a request for changes for up to 20 s. */
const ANSWER_MS = 3000;
const HELD_MS = 28_000;
/** Nothing watches a standby closely, so a request that it holds goes back to the primary. */
const STANDBY_HELD_MS = 1500;
/** Reads of history count from 1, on the same links. */
const FIRST_ID = 2n ** 40n;

type Links = Pick<Uplink, "primary" | "standby" | "error">;

/** One read of state or one follower, over all its pages. */
export class Asker {
  readonly backoff = new Backoff();
  /** A bridge that cannot answer may be alone in that. */
  tryStandby = false;
  /** The link whose last page left no more changes, so that the next request there may be held. */
  settled?: Link;
  /** They end with it. */
  readonly asides: Asker[] = [];

  constructor(
    readonly appeal: Appeal,
    /** How long a page may take, through any links and bridges. */
    readonly patienceMs: number,
    readonly answerMs = ANSWER_MS,
  ) {}

  /** Returns an asker for one more request at the same time, which no bridge holds. */
  aside(): Asker {
    const aside = new Asker(this.appeal, this.patienceMs);
    aside.tryStandby = this.tryStandby;
    this.asides.push(aside);
    return aside;
  }
}

type Question =
  | { readonly query: QueryFrame; readonly answer: Deferred<StatePage> }
  | { readonly users: string[]; readonly answer: Deferred<Present> };

type Request = Question & {
  deadline: number;
  error?: ShardlineError;
  sent?: { id: bigint; link: Link; wait: WaitStart; held: boolean; review: Review };
};

/** The requests for pages of state, and for presence, that have no answer yet. Each asker has one at a time. */
export class StateRequests {
  private readonly open = new Map<Asker, Request>();
  private lastId = FIRST_ID;

  /** Whether a call waits, as opposed to a follower. */
  get busy(): boolean {
    return [...this.open.values()].some(({ deadline }) => deadline < Infinity);
  }

  ask(asker: Asker, query: QueryFrame): Promise<StatePage> {
    const answer = new Deferred<StatePage>();
    this.open.set(asker, { query, answer, deadline: performance.now() + asker.patienceMs });
    return answer.promise;
  }

  askPresence(asker: Asker, users: string[]): Promise<Present> {
    const answer = new Deferred<Present>();
    this.open.set(asker, { users, answer, deadline: performance.now() + asker.patienceMs });
    return answer.promise;
  }

  fail(asker: Asker, error: ShardlineError): void {
    const request = this.open.get(asker);
    this.open.delete(asker);
    if (request) withdraw(request);
    request?.answer.reject(error);
    for (const aside of asker.asides) this.fail(aside, error);
  }

  failAll(error: ShardlineError): void {
    for (const asker of this.open.keys()) this.fail(asker, error);
  }

  tick(now: number, links: Links, following: boolean): void {
    for (const [asker, request] of this.open) {
      const { sent } = request;
      if (sent) {
        const { link, wait, held } = sent;
        const excusedUntil = link.excusedUntil(wait);
        // On a slow link one page can outlast the patience.
        if (!request.error) request.deadline = Math.max(request.deadline, excusedUntil + asker.patienceMs);
        const left = link.closed || (link !== links.primary && !(link === links.standby && asker.tryStandby));
        const heldMs = link === links.primary ? HELD_MS : STANDBY_HELD_MS;
        const overdue = now > Math.max(wait.at, excusedUntil) + (held ? heldMs : asker.answerMs) + 4 * link.rttMs;
        if (left || overdue)
          this.setBack(asker, request, new ShardlineError("unavailable", "the bridge gave no answer"));
      }
      const denial = links.primary?.welcomed ? undefined : asker.appeal.shutOut();
      if (denial) this.fail(asker, denial);
      else if (now > request.deadline) {
        const cause = (links.error ?? request.error)?.message ?? "the bridge gave no answer";
        this.fail(
          asker,
          new ShardlineError(
            "unavailable",
            `no ${"query" in request ? "state" : "answer"} for ${asker.patienceMs / 1000} s: ${cause}`,
          ),
        );
      } else if (!request.sent && now >= asker.backoff.notBefore && (following || request.deadline < Infinity)) {
        this.send(now, asker, request, links);
      }
    }
  }

  takePage(page: StatePage): void {
    for (const [asker, request] of this.open) {
      if (request.sent?.id !== page.id || !("query" in request)) continue;
      const { sent, answer, query } = request;
      if (query.author && !page.lost && !page.knowsAuthors) {
        const cause = "a bridge cannot choose the authors' entries yet: upgrade all the bridges";
        this.setBack(asker, request, new ShardlineError("unavailable", cause));
        continue;
      }
      this.open.delete(asker);
      asker.settled = page.more ? undefined : sent.link;
      asker.backoff.reset();
      asker.appeal.succeeded();
      answer.resolve(page);
    }
  }

  takePresent(present: Present): void {
    for (const [asker, request] of this.open) {
      if (request.sent?.id !== present.id || !("users" in request)) continue;
      this.open.delete(asker);
      request.answer.resolve(present);
    }
  }

  takeEnd({ id, problem }: ReadEnd): void {
    for (const [asker, request] of this.open) {
      if (request.sent?.id !== id) continue;
      const error = problem
        ? fromProblem(request.sent.review(problem))
        : new ShardlineError(
            "unavailable",
            `${"query" in request ? "state needs feature level 2" : "presence is new"}: upgrade all the bridges`,
          );
      request.sent = undefined;
      this.setBack(asker, request, error);
      if (!error.transient || asker.backoff.notBefore > request.deadline) this.fail(asker, error);
    }
  }

  private send(now: number, asker: Asker, request: Request, { primary, standby }: Links): void {
    const link = asker.tryStandby && standby?.welcomed ? standby : primary;
    if (!link) return;
    const held = "query" in request && request.query.after !== undefined && link === asker.settled;
    request.sent = { id: ++this.lastId, link, wait: link.download.waitFrom(now), held, review: asker.appeal.attempt() };
    const question =
      "query" in request ? { state: { ...request.query, wait: held } } : { presence: { users: request.users } };
    link.send({ case: "read", value: { id: request.sent.id, ...question } });
  }

  private setBack(asker: Asker, request: Request, error: ShardlineError): void {
    withdraw(request);
    request.error = error;
    asker.settled = undefined;
    // One failure is most likely an election, and the standby may be the bridge that caused it.
    asker.tryStandby = !asker.tryStandby && (asker.backoff.failures > 0 || error.code === "overloaded");
    asker.backoff.fail(performance.now(), error.retryAfterMs);
  }
}

function withdraw(request: Request): void {
  request.sent?.link.send({ case: "readEnd", value: { id: request.sent.id } });
  request.sent = undefined;
}
