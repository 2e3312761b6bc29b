import { base64url } from "jose";
import { Appeal, type Need, type Review } from "../access/appeal.js";
import type { Link } from "../connection/link.js";
import type { Uplink } from "../connection/uplink.js";
import type { Writer } from "../device/writer.js";
import { closedError, maybeSavedError, ShardlineError } from "../errors.js";
import { type Ack, Code, type Problem } from "../gen/wire_pb.js";
import { checkKind, checkName, MAX_PAYLOAD_BYTES, toBytes } from "../limits.js";
import { withEnds } from "../protocol/cursor.js";
import { epochAt, formatId, parseId, seqAt, timeAt } from "../protocol/id.js";
import type { Identity } from "../protocol/identity.js";
import type { PublicKey } from "../protocol/public-key.js";
import { sha256 } from "../protocol/sha256.js";
import { type Draft, sendStatement } from "../protocol/statements.js";
import { WriteAges } from "../state/ages.js";
import { type Ending, type Order, WriteOrder } from "../state/order.js";
import { encodeWrite, isShared, type StateOptions } from "../state/write.js";
import { randomBytes, utf8, view } from "../util/bytes.js";
import { type Doubt, sendOf } from "./attempt.js";
import type { Decisions, Moment, Terms } from "./decisions.js";
import { Doubts } from "./doubts.js";
import { decodeDraft, draftKey, draftNumber, draftsIn, encodeDraft, type KeptDraft } from "./drafts.js";
import { Expiries, type HasExpired } from "./expiries.js";
import { Failures } from "./failures.js";
import { needsLevel } from "./home.js";
import {
  type Cancellation,
  Entry,
  entryBehind,
  type Hosted,
  isSamePost,
  nameOf,
  type Post,
  type PostState,
  type Receipt,
  type SendOptions,
  type TabCall,
} from "./post.js";
import { Riders } from "./riders.js";
import { Sender } from "./sender.js";

const MAX_POSTS = 10_000;
const MAX_BYTES = 64 << 20;
/** How often a denied post is tried while the backend is asked for a new grant. */
const APPEAL_MS = 250;
/** How often a post that may have expired looks for its key, while its first attempt can still be saved. */
const OUTLIVED_MS = 500;
const HOUR_MS = 3_600_000;
/** A longer sleep would spoil an attempt's times. */
const SLEEP_MS = 5000;
const WAKE_PING_MS = 1000;

export const randomKey = () => base64url.encode(randomBytes(16));
/** The same on all of a user's devices, and nothing that an app would choose for a post. */
const deletionKey = (id: Uint8Array) => base64url.encode(sha256(utf8("shardline deletion key\0"), id).subarray(0, 16));

function needOf({ channel, key, deletion, keyed, as }: Draft): Need {
  if (keyed && isShared(key)) return { channel, rights: ["moderate"], as };
  return { channel, rights: deletion && as === undefined ? ["post", "moderate"] : ["post"], as };
}

/** Posts that are not yet saved. Each is on disk before its first attempt, and keeps its send key across restarts. */
export class Outbox implements Decisions<Entry, Link> {
  private readonly entries = new Map<string, Entry>();
  private readonly sender = new Sender(this, (channel) => this.homeOf(channel));
  private readonly riders = new Riders();
  private readonly order = new WriteOrder(this.riders, () => this.uplink.user);
  /** The repeats that a later write has overtaken in this step. */
  private readonly overtaken = new Set<Entry>();
  private readonly ages = new WriteAges();
  private agesCheckedMs = -Infinity;
  private readonly expiries: Expiries;
  private readonly doubts = new Doubts(this.riders);
  private readonly failures = new Failures(this.doubts, {
    erase: (entry) => this.erase([entry.storedAs, ...entry.copies], true),
    removed: (entry, error) => {
      entry.outcome.reject(error);
      this.update(entry, "failed", error);
      this.drive((now) => this.sender.removed(entry, now));
    },
    stuck: (entry, { message }) => {
      const error = new ShardlineError("unavailable", `the storage cannot remove the post: ${message}`);
      this.drive(() => this.waiting(entry, error));
    },
  });
  /** The changes of which the app has yet to hear, with those that it is hearing of now. */
  private readonly news: { entry: Entry; state: PostState; error?: ShardlineError }[] = [];
  private telling = false;
  /** Settled posts that the storage has failed to remove. The next client would send them again. */
  private leftovers: string[] = [];
  private admitting: Promise<unknown> = Promise.resolve();
  /** Set while attempts wait for a signature, since they must leave in the order in which they were made. */
  private signing?: Promise<void>;
  private signingBytes = 0;
  private lastNumber = 0;
  private readonly restored = new WeakSet<Entry>();
  /** All that have been here, the settled ones too. */
  private readonly admitted = new WeakSet<Entry>();
  private bytes = 0;
  /** How many of the entries write state. */
  private writes = 0;
  private closed = false;

  constructor(
    private readonly uplink: Pick<
      Uplink,
      "primary" | "standby" | "map" | "steadyMs" | "networkMs" | "grants" | "user" | "queueMs"
    >,
    private readonly writer: Writer,
    private readonly signer: { identity: Identity; network: PublicKey },
    private readonly changed: (post: Post) => void,
    private readonly leave?: () => Promise<void> | undefined,
    hasExpired?: HasExpired,
  ) {
    this.expiries = new Expiries(hasExpired);
  }

  get posts(): Post[] {
    return this.unsaved.map(({ post }) => post);
  }

  get busy(): boolean {
    return this.entries.size > 0;
  }

  /** Whether any post or deletion is unsettled. */
  get posting(): boolean {
    return this.entries.size > this.writes;
  }

  awaitsHome(shard: number): boolean {
    return this.sender.awaitsHome(shard, performance.now());
  }

  /** Those that this client has made. */
  get added(): Post[] {
    return this.unsaved.filter((entry) => !this.restored.has(entry)).map(({ post }) => post);
  }

  private get unsaved(): Entry[] {
    const { stuck } = this.failures;
    const all = [...stuck, ...this.entries.values()];
    return stuck.length > 0 ? all.sort((a, b) => draftNumber(a.storedAs) - draftNumber(b.storedAs)) : all;
  }

  /** Takes up what earlier runs knew of the posts that have failed. It comes before `restore`. */
  async restoreFailed(): Promise<void> {
    await Promise.all([this.doubts.restore(this.writer.storage), this.order.restore(this.writer.storage)]);
    this.lastNumber = Math.max(this.lastNumber, this.order.lastStored);
  }

  /** Takes up the stored posts with these numbers. */
  async restore(after = 0, through?: number): Promise<void> {
    this.lastNumber = Math.max(this.lastNumber, after);
    for (const [storedAs, stored] of await this.writer.storage.last(draftsIn(after, through), Infinity)) {
      this.lastNumber = Math.max(this.lastNumber, draftNumber(storedAs));
      const entry = this.newEntry(storedAs, decodeDraft(stored));
      this.restored.add(entry);
      // The app may have used the key again while this post was unclaimed.
      const twin = this.entries.get(entry.name);
      if (twin) {
        twin.copies.push(storedAs);
        this.doubts.add(twin.name);
      } else {
        this.list(entry);
        this.admit(entry, undefined);
      }
    }
    await this.admitting;
  }

  async add(channel: string, content: Uint8Array | string, options: Hosted<SendOptions> = {}): Promise<Post> {
    const { key = randomKey(), as, tabCall } = options;
    return this.enter({ channel, key, payload: toBytes("the payload", content), as }, tabCall);
  }

  async addWrite(
    channel: string,
    name: string,
    value: Uint8Array | undefined,
    options: Hosted<StateOptions>,
  ): Promise<Post> {
    const { about, shared = false, key = randomKey(), as, tabCall } = options;
    return this.enter({ channel, ...encodeWrite({ name, about, shared, value }, key), keyed: true, as }, tabCall);
  }

  async addDeletion(channel: string, id: string, as?: string): Promise<Post> {
    checkKind("the ID", typeof id === "string", "a message's `id`");
    const payload = parseId(id);
    return this.enter({ channel, key: deletionKey(payload), payload, deletion: true, as });
  }

  private async enter(fields: Omit<KeptDraft, "salt">, call?: TabCall): Promise<Post> {
    const { channel, key, payload } = fields;
    checkName("channel name", channel);
    checkName("send key", key);
    if (fields.as !== undefined) checkName("user name", fields.as);
    if (payload.length > MAX_PAYLOAD_BYTES)
      throw new ShardlineError("too_large", "the payload is over the limit of 128 KiB");
    let entry = this.entries.get(nameOf(fields));
    if (!entry) {
      if (this.entries.size >= MAX_POSTS || this.bytes + payload.length > MAX_BYTES) {
        throw new ShardlineError("outbox_full", "the outbox is at its limit of 10,000 posts or 64 MiB");
      }
      const offline = !this.uplink.primary?.welcomed || this.seemsJustWoken();
      const mayQueue = !fields.keyed && this.posting && Number.isFinite(this.uplink.map?.retentionMs(channel));
      // An earlier host may have sent it at once, so it ages from its call. The salt tells that to the next host too.
      const madeMs = call?.repeated
        ? this.uplink.networkMs() - Math.max(Date.now() - call.calledAt, 0)
        : this.uplink.steadyMs(performance.now());
      const draft = {
        ...fields,
        salt: this.signer.identity.salts.for(fields, madeMs),
        unsent: !call?.repeated && (offline || mayQueue),
      };
      entry = this.newEntry(draftKey(++this.lastNumber), draft);
      this.list(entry, call);
      const [added, overtaker] = [entry, this.order.overtakerOf(entry)];
      if (overtaker) this.drive(() => this.succeed(added, { receipt: overtaker, overtaken: true }));
      else this.store(entry, call);
    }
    await entry.admitted.catch((error) => {
      throw error.inDoubt ? maybeSavedError(error, fields.sendKey ?? key) : error;
    });
    return entry.post;
  }

  private store(entry: Entry, call?: TabCall): void {
    const change = { put: entry.storedAs, value: encodeDraft(entry) };
    const write = () => {
      // The next host needs the call's place with the write, so they share a transaction.
      if (call) this.riders.storeWith((rows) => this.writer.write(rows)).catch(() => {});
      return this.writer.write([change], true);
    };
    this.admit(entry, this.leave?.()?.then(write) ?? write(), call?.repeated);
  }

  forgetCalls(): void {
    this.order.forgetCalls();
  }

  /** For a post of which an earlier client may have had a copy saved. */
  doubt(post: Post): void {
    const entry = entryBehind(post);
    if (entry && this.entries.has(entry.name)) this.doubts.add(entry.name);
  }

  async cancel(post: Post): Promise<Cancellation> {
    const entry = post && this.find(post);
    if (!entry) throw new ShardlineError("invalid", "the post is not in this client's outbox, and may have been saved");
    // A post that is with the sender is withdrawn within the call, so a `close` that follows comes too late to keep it.
    if (!entry.signature) await entry.admitted;
    if (this.closed) throw closedError();
    const cancelled = new ShardlineError("cancelled", "the post was cancelled");
    this.drive((now) => this.sender.withdraw(entry, cancelled, now));
    await this.failures.remove(entry);
    return entry.saved.then(
      () => "saved",
      (error) => {
        if (entry.state !== "failed") throw error;
        return entry.maybeSaved ? "maybe-saved" : "cancelled";
      },
    );
  }

  tick(now: number): void {
    const { grants, primary } = this.uplink;
    if (grants.ban?.whole && !primary?.welcomed) {
      for (const entry of this.entries.values()) {
        const denial = entry.appeal.shutOut();
        if (denial) this.sender.withdraw(entry, denial, now);
      }
    }
    if (this.seemsJustWoken()) {
      if (this.busy && primary?.welcomed && now - primary.pingedAt > WAKE_PING_MS) primary.ping();
    } else if (primary?.welcomed || primary?.postsEarly) {
      this.endOldWrites(now);
      this.endExpiredPosts(now);
    }
    this.failures.tick(now);
    this.drive(() => this.sender.tick(this.moment(now)));
  }

  private endOldWrites(now: number): void {
    const networkMs = this.uplink.steadyMs(now);
    if (Math.abs(networkMs - this.agesCheckedMs) < HOUR_MS) return;
    this.agesCheckedMs = networkMs;
    for (const entry of this.ages.tooOld(networkMs)) {
      const cause = "the write is over 29 days old, so repeating it could overwrite a newer value";
      this.sender.withdraw(entry, new ShardlineError("cancelled", cause), now);
    }
  }

  private endExpiredPosts(now: number): void {
    const { map } = this.uplink;
    for (const entry of map ? this.expiries.due(this.uplink.steadyMs(now), map) : []) {
      const cause = "the post may have been saved and have expired since, so repeating it could publish it twice";
      if (this.expiries.isInherited(entry) || this.sender.mayHaveSaved(entry))
        this.sender.withdraw(entry, new ShardlineError("cancelled", cause), now);
    }
  }

  /**
   * The steady clock stands still in a sleep, and only the next beat tells that from a step of the device's clock.
   * Until then no age is known, and an attempt would be dated before the sleep. So none is made.
   */
  private seemsJustWoken(): boolean {
    return this.uplink.networkMs() - this.uplink.steadyMs(performance.now()) > SLEEP_MS;
  }

  mapChanged(): void {
    this.expiries.review();
    this.drive(() => this.sender.moveLanes());
  }

  takeAck(ack: Ack): void {
    this.drive((now) => this.sender.takeAck(ack, this.moment(now)));
  }

  takeGoodbye(link: Link, { unpassedFrom }: Problem): void {
    if (unpassedFrom > 0n) this.sender.unpassed(link, Number(unpassedFrom));
  }

  close(): void {
    this.closed = true;
    for (const entry of this.entries.values()) entry.outcome.reject(closedError());
    this.failures.close(closedError());
    if (this.leftovers.length > 0) void this.erase([], false);
  }

  attempt(entry: Entry, terms: Terms, link: Link): Review {
    const review = entry.appeal.attempt();
    this.ages.attempted(entry, this.uplink.steadyMs(performance.now()));
    this.expiries.attempted(entry, this.uplink.steadyMs(performance.now()), terms.inDoubt);
    if (entry.state !== "sending") this.update(entry, "sending");
    const doubt = this.doubtOf(entry, terms);
    const order = this.transmit(entry, terms, link, doubt);
    return (problem, byHome) => {
      if (problem.outlived && doubt.young)
        return { ...problem, outlived: false, code: Code.OUT_OF_ORDER, retryMs: OUTLIVED_MS };
      const runBeganMs = Number(terms.madeMs - terms.ageMs);
      if (order?.more) this.order.ruleOut(entry, order, Number(problem.laterUnsavedMs), runBeganMs);
      if (needsLevel(problem)) void this.expiries.read(entry, this.uplink.steadyMs(performance.now()));
      // With this code only its own channel waits for the backend.
      return review(problem, byHome) === problem
        ? problem
        : { ...problem, code: Code.OUT_OF_ORDER, retryMs: APPEAL_MS };
    };
  }

  saved(entry: Entry, { id, savedBy, ends, repeat, overtaken, ordered }: Ack): void {
    const data = view(id);
    const cursor = withEnds({ seq: seqAt(data, 0), epoch: epochAt(data, 0), time: timeAt(data, 0) }, ends);
    this.succeed(entry, {
      receipt: { channel: entry.channel, id: formatId(id), ...cursor, savedBy },
      repeat,
      overtaken,
      ordered,
    });
  }

  private succeed(entry: Entry, ending: Ending & { receipt: Receipt }): void {
    entry.receipt = ending.receipt;
    // If this write is lost the post is sent again, and its key gets the same answer.
    this.forget(entry, ending);
    void this.erase([entry.storedAs, ...entry.copies], false);
    entry.outcome.resolve(ending.receipt);
    this.update(entry, "saved");
  }

  waiting(entry: Entry, error: ShardlineError): void {
    this.update(entry, "waiting", error);
  }

  failed(entry: Entry, error: ShardlineError, maybeSaved: boolean): void {
    this.forget(entry, { maybeSaved, keyUsed: error.code === "key_reused" || error.code === "superseded" });
    this.failures.add(entry, error, maybeSaved);
  }

  /** Tells the app of a step's changes only once the sender has finished it, since a listener may call the client. */
  private drive(step: (now: number) => void): void {
    step(performance.now());
    this.dismissOvertaken();
    if (this.telling) return;
    this.telling = true;
    for (const { entry, state, error } of this.news) {
      [entry.state, entry.error] = [state, error];
      this.changed(entry.post);
    }
    [this.news.length, this.telling] = [0, false];
  }

  private dismissOvertaken(): void {
    for (const entry of this.overtaken) {
      this.overtaken.delete(entry);
      const receipt = this.order.overtakerOf(entry);
      if (receipt && this.sender.dismiss(entry, performance.now())) this.succeed(entry, { receipt, overtaken: true });
    }
  }

  /** A post that has been serialized, or is an earlier client's, is found by its contents. */
  private find(post: Post): Entry | undefined {
    const entry = entryBehind(post);
    if (entry && this.admitted.has(entry)) return entry;
    return this.unsaved.find((candidate) => isSamePost(candidate, post));
  }

  private doubtOf(entry: Entry, terms: Terms): Doubt {
    const networkMs = this.uplink.steadyMs(performance.now());
    const sinceMs = this.expiries.doubtedMs(entry, networkMs);
    if (sinceMs > 0n) return { sinceMs };
    const keptMs = this.uplink.map?.retentionMs(entry.channel) ?? Infinity;
    const mayHaveSaved = () => this.sender.mayHaveSaved(entry);
    return { sinceMs: this.expiries.youngDoubtMs(entry, terms, networkMs, keptMs, mayHaveSaved), young: true };
  }

  /** A salt that has waited is renewed, or the post could not be repeated once its message is deleted. */
  private transmit(entry: Entry, terms: Terms, link: Link, doubt: Doubt): Order | undefined {
    const { identity, network } = this.signer;
    const renewed = identity.salts.renew(entry, Number(terms.madeMs));
    if (renewed) [entry.salt, entry.signsAnew] = [renewed, true];
    const { salt, payload, signature } = entry;
    const toldMs = BigInt(Math.floor(performance.now() + link.toldOffsetMs));
    const order = this.order.attempt(entry, Number(terms.expiresMs));
    const unsigned = { ...sendOf(entry, terms, doubt), toldMs, order };
    const send = (signature?: Uint8Array) => link.send({ case: "send", value: { ...unsigned, signature } });
    // A retention may yet be set.
    const dated = entry.unsent && !entry.deletion ? this.storeAsSent(entry) : undefined;
    if (!entry.signsAnew && !this.signing && !dated) {
      send(signature);
      return order;
    }
    const signed = entry.signsAnew ? identity.sign(sendStatement(network, entry)) : Promise.resolve(signature);
    this.signingBytes += payload.length;
    const sent = Promise.allSettled([signed, this.signing, dated])
      .then(([result]) => {
        this.signingBytes -= payload.length;
        if (this.signing === sent) this.signing = undefined;
        if (result.status === "rejected" || this.closed) return;
        if (entry.salt === salt) [entry.signature, entry.signsAnew] = [result.value, false];
        send(result.value);
      })
      // An attempt that cannot leave is as one that was lost.
      .catch(() => {});
    this.signing = sent;
    return order;
  }

  /** The salt now has the network's time, by which the next client tells its age. */
  private storeAsSent(entry: Entry): Promise<void> {
    entry.unsent = false;
    return this.writer.write([{ put: entry.storedAs, value: encodeDraft(entry) }], true);
  }

  private list(entry: Entry, call?: TabCall): void {
    if (entry.keyed && !this.entries.has(entry.name)) this.writes++;
    this.entries.set(entry.name, entry);
    this.admitted.add(entry);
    const mayBeSent = this.restored.has(entry) && !entry.unsent;
    this.order.begin(entry, mayBeSent, call);
    if (mayBeSent || call?.repeated) for (const ages of [this.ages, this.expiries]) ages.restored(entry);
    this.bytes += entry.payload.length;
  }

  /** Signing and storing run side by side, and posts still reach the sender in call order. */
  private admit(entry: Entry, written: Promise<void> | undefined, mayBeSent = !written): void {
    const signed = this.signer.identity.sign(sendStatement(this.signer.network, entry));
    const earlier = this.admitting;
    entry.admitted = earlier
      .then(() => Promise.all([signed, written]))
      .then(([signature]) => {
        entry.signature = signature;
        if (mayBeSent && entry.keyed) this.agesCheckedMs = -Infinity;
        if (mayBeSent) this.expiries.review();
        const waits = entry.keyed ? () => this.order.holds(entry) : undefined;
        // A later write may have been saved meanwhile.
        if (this.order.overtakerOf(entry)) this.overtaken.add(entry);
        this.drive((now) => this.sender.push(entry, mayBeSent, now, waits));
        if (!entry.receipt) this.changed(entry.post);
      });
    this.admitting = entry.admitted.catch(() => {
      this.forget(entry, { maybeSaved: false, keyUsed: false });
      void this.erase([entry.storedAs], false);
    });
  }

  private forget(entry: Entry, ending: Ending): void {
    if (this.entries.delete(entry.name) && entry.keyed) this.writes--;
    this.ages.forget(entry);
    this.expiries.forget(entry);
    for (const repeat of this.order.end(entry, ending)) this.overtaken.add(repeat);
    this.bytes -= entry.payload.length;
  }

  private erase(storedAs: string[], sync: boolean): Promise<void> {
    const keys = [...this.leftovers.splice(0), ...storedAs];
    const removals = keys.map((remove) => ({ remove }));
    const written = this.riders.storeWith((riders) => this.writer.write([...removals, ...riders], sync));
    written.catch(() => {
      this.leftovers = this.leftovers.concat(keys).slice(0, MAX_POSTS);
    });
    return written;
  }

  private update(entry: Entry, state: PostState, error?: ShardlineError): void {
    this.news.push({ entry, state, error });
  }

  private homeOf(channel: string): { shard: number; epoch: number } {
    const { map } = this.uplink;
    return { shard: map?.home(channel) ?? 0, epoch: map?.epochOf(channel) ?? 0 };
  }

  private newEntry(storedAs: string, draft: KeptDraft): Entry {
    return new Entry(storedAs, draft, new Appeal(this.uplink.grants, needOf(draft)));
  }

  private moment(now: number): Moment<Link> {
    const knowsTime = !this.seemsJustWoken();
    const [primary, standby] = [this.uplink.primary, this.uplink.standby].map((link) =>
      knowsTime && (link?.welcomed || link?.postsEarly) ? link : undefined,
    );
    const uploadingUntil = Math.max(primary?.upload.slowUntil ?? -Infinity, standby?.upload.slowUntil ?? -Infinity);
    const roomOn = (link: Link, paced: number) => link.upload.room(now, paced) - this.signingBytes;
    const crossingMs = (link: Link, bytes: number) => link.upload.crossingMs(now, bytes);
    const networkMs = this.uplink.steadyMs(now);
    const [rttMs, writesOnly] = [primary?.rttMs ?? 0, this.busy && !this.posting];
    const queueMs = this.uplink.queueMs(now, writesOnly);
    return { now, networkMs, rttMs, primary, standby, writesOnly, queueMs, uploadingUntil, roomOn, crossingMs };
  }
}
