import type { MessageInitShape } from "@bufbuild/protobuf";
import { create } from "@bufbuild/protobuf";
import { AckSchema } from "../../src/gen/wire_pb.js";
import type { Draft } from "../../src/protocol/statements.js";
import type { Decisions, Moment, Terms } from "../../src/sending/decisions.js";
import { Sender } from "../../src/sending/sender.js";

type Hooks = Partial<Omit<Decisions<Draft, number>, "attempt">> & {
  attempt(post: Draft, terms: Terms, link: number): void;
};

/** A sender with links 1 and 2, on a clock that the test moves. Channels that begin with "elsewhere" have a home of their own. */
export class Sending {
  now = 0;
  rttMs = 0;
  /** Network time less `now`. */
  offsetMs = 1e6;
  epoch = 0;
  links: (number | undefined)[] = [1, 2];
  readonly sender: Sender<Draft, number>;
  /** Whether nothing but writes to state has ever been sent. */
  private writesOnly?: boolean;
  private readonly failed: Draft[] = [];

  constructor(hooks: Hooks) {
    const attempt = (post: Draft, terms: Terms, link: number) => {
      hooks.attempt(post, terms, link);
      return <P>(problem: P) => problem;
    };
    const homeOf = (channel: string) =>
      channel.startsWith("elsewhere") ? { shard: 1, epoch: 0 } : { shard: 0, epoch: this.epoch };
    const failed: Hooks["failed"] = (post, error, maybeSaved) => {
      this.failed.push(post);
      hooks.failed?.(post, error, maybeSaved);
    };
    this.sender = new Sender({ saved() {}, waiting() {}, ...hooks, attempt, failed }, homeOf);
  }

  get moment(): Moment<number> {
    const { now, rttMs, writesOnly } = this;
    const networkMs = this.offsetMs + now;
    const [primary, standby] = this.links;
    return {
      now,
      rttMs,
      networkMs,
      primary,
      standby,
      writesOnly,
      uploadingUntil: 0,
      roomOn: () => Infinity,
      crossingMs: () => 0,
    };
  }

  post(channel: string, key: string, bytes = 1000, restored = false, keyed?: boolean): Draft {
    this.writesOnly = !!keyed && this.writesOnly !== false;
    const draft = { channel, key, keyed, salt: new Uint8Array(), payload: new Uint8Array(bytes) };
    this.sender.push(draft, restored, this.now);
    return draft;
  }

  ack(ack: MessageInitShape<typeof AckSchema>): void {
    this.sender.takeAck(create(AckSchema, ack), this.moment);
  }

  /** Its storage has removed the failed posts by the next tick. */
  tick(): void {
    for (const post of this.failed.splice(0)) this.sender.removed(post, this.now);
    this.sender.tick(this.moment);
  }

  force(epoch: number): void {
    this.epoch = epoch;
    this.sender.moveLanes();
  }
}
