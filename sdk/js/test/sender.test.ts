import { expect, test } from "vitest";
import { ShardlineError } from "../src/errors.js";
import { Code } from "../src/gen/wire_pb.js";
import type { Terms } from "../src/sending/decisions.js";
import { Sending } from "./support/sending.js";
import { numbered, seeded } from "./support/talk.js";

const STEP_MS = 20;
const FAULTS_END_MS = 30_000;

/** A sender against a model of a home, over links that lose, delay and reorder until the faults end. */
function simulate(seed: number, keys: string[], forceOdds = 0, strayOdds = 0) {
  const random = seeded(seed);
  const log: string[] = [];
  const outcomes = new Map<string, "saved" | "failed" | "maybe">();
  /** Posts that a force took off the log, with the epoch that it began. */
  const lostIn = new Map<string, number>();
  /** The epoch that the client knew of when each post was reported saved. */
  const savedIn = new Map<string, number>();
  /** Attempts that only a deposed leader has logged, and those of them that a force has saved. */
  const [strays, revived]: [string[], string[]] = [[], []];
  let [homeEpoch, knownEpoch] = [0, 0];
  const skewMs = (random() - 0.5) * 60_000;
  let pending: { due: number; happen(): void }[] = [];
  let now = 0;
  const chance = (odds: number) => now < FAULTS_END_MS && random() < odds;
  const travel = (happen: () => void) =>
    chance(0.1) || pending.push({ due: now + (chance(0.2) ? random() * 3000 : 1), happen });
  const groupMs = () => Math.round(1e6 + now + skewMs);

  function decide(key: string, { epoch, expiresMs, behind }: Terms): Code | undefined {
    if (epoch !== homeEpoch) return Code.UNAVAILABLE;
    if (chance(0.02)) return Code.DENIED;
    if (chance(0.05)) return Code.UNAVAILABLE;
    if (log.includes(key)) return undefined;
    if (chance(0.05)) return Code.OVERLOADED;
    if (expiresMs < groupMs() || expiresMs > groupMs() + 30_000) return Code.EXPIRED;
    if (behind && !log.includes(behind.key) && !(behind.lapsesMs && behind.lapsesMs < groupMs()))
      return Code.OUT_OF_ORDER;
    log.push(key);
    return chance(0.1) ? Code.UNKNOWN : undefined;
  }

  const s: Sending = new Sending({
    attempt({ key }, terms) {
      travel(() => {
        const stray = strayOdds > 0 && terms.epoch === homeEpoch && chance(strayOdds);
        if (stray && strays.push(key) && chance(0.5)) return;
        const code = stray ? Code.UNKNOWN : decide(key, terms);
        const ack = { attempt: terms.attempt, timeMs: BigInt(groupMs()), problem: code ? { code } : undefined };
        travel(() => s.ack(ack));
      });
    },
    saved({ key }) {
      outcomes.set(key, "saved");
      savedIn.set(key, knownEpoch);
    },
    failed: ({ key }, _, maybeSaved) => outcomes.set(key, maybeSaved ? "maybe" : "failed"),
  });
  s.rttMs = 10;
  for (const unsent = [...keys]; now < 120_000 && (outcomes.size < keys.length || pending.length > 0); now += STEP_MS) {
    const key = random() < 0.2 ? unsent.shift() : undefined;
    s.now = now;
    if (key) s.post("c", key, 0);
    if (chance(0.002)) s.links = s.links.map((link = 0) => link + 1);
    if (forceOdds > 0 && chance(forceOdds)) {
      homeEpoch++;
      for (const lost of log.splice(-1 - Math.floor(random() * 5))) lostIn.set(lost, homeEpoch);
      // The survivor is the deposed leader, and applies the rest of its log.
      revived.push(...strays.splice(0));
    }
    if (knownEpoch < homeEpoch && random() < 0.05) {
      knownEpoch = homeEpoch;
      s.force(knownEpoch);
    }
    const due = pending.filter((event) => event.due <= now);
    pending = pending.filter((event) => event.due > now);
    for (const { happen } of due) happen();
    s.tick();
  }
  return { log, outcomes, lostIn, savedIn, revived };
}

test("posts settle in order, are saved in order, and their outcomes are true", () => {
  const keys = numbered("post", 40);
  const seen = new Set<string | undefined>();
  for (let seed = 0; seed < 1000; seed++) {
    const { log, outcomes } = simulate(seed, keys);
    const expected = keys.filter(
      (key) => outcomes.get(key) === "saved" || (outcomes.get(key) === "maybe" && log.includes(key)),
    );
    expect([...outcomes.keys()], `seed ${seed}`).toEqual(keys);
    expect(log, `seed ${seed}`).toEqual(expected);
    for (const outcome of outcomes.values()) seen.add(outcome);
  }
  expect(seen).toEqual(new Set(["saved", "failed", "maybe"]));
});

test("across forced epochs posts keep their order, and only a later force loses a saved one", () => {
  const keys = numbered("post", 40);
  for (let seed = 0; seed < 1000; seed++) {
    const { log, outcomes, lostIn, savedIn } = simulate(seed, keys, 0.005);
    const missing = [...savedIn].filter(([key, epoch]) => !log.includes(key) && (lostIn.get(key) ?? 0) <= epoch);
    expect([...outcomes.keys()], `seed ${seed}`).toEqual(keys);
    expect(log, `seed ${seed}`).toEqual(keys.filter((key) => log.includes(key) && outcomes.get(key) !== "failed"));
    expect(missing, `seed ${seed}`).toEqual([]);
  }
});

test("a force from a deposed leader's disk saves no post that failed for certain", () => {
  const seen = new Set<string | undefined>();
  for (let seed = 0; seed < 1000; seed++) {
    const { outcomes, revived } = simulate(seed, numbered("post", 40), 0.005, 0.1);
    for (const key of revived) seen.add(outcomes.get(key));
  }
  expect(seen).toEqual(new Set(["saved", "maybe"]));
});

test("posts wait until every attempt of those that failed before them has lapsed", () => {
  const made: Terms[] = [];
  const s = new Sending({ attempt: (_, terms) => made.push(terms) });
  s.post("c", "hedged", 0, true);
  s.post("c", "not hedged", 100_000, true);
  for (; s.now < 3000; s.now += STEP_MS) s.tick();
  const lastHedge = made.at(-1);
  for (const attempt of [1n, 2n]) s.ack({ attempt, problem: { code: Code.DENIED } });
  s.post("c", "next", 0);
  s.tick();
  expect(made.at(-1)?.behind).toMatchObject({ key: "not hedged", lapsesMs: lastHedge?.expiresMs });
});

test("a post that gets no answer is attempted on each link every 2 s for 10 s, and then on the two in turn", () => {
  const times: number[][] = [[], []];
  const s: Sending = new Sending({ attempt: (_, __, link) => times[link - 1]?.push(s.now) });
  s.post("c", "k");
  for (; s.now < 60_000; s.now += STEP_MS) s.tick();
  const longestGap = (sorted: number[], until = s.now) =>
    Math.max(...sorted.filter((at) => at < until).map((at, i) => Math.min(sorted[i + 1] ?? until, until) - at));
  expect(longestGap(times.flat().sort((a, b) => a - b))).toBeLessThan(2000);
  for (const onLink of times) {
    expect(onLink[0]).toBeLessThan(2000);
    expect(longestGap(onLink, 10_000)).toBeLessThan(2000);
    expect(longestGap(onLink)).toBeLessThan(3200);
  }
});

test.each(["a new primary", "a saved hedge"])("after a stall, %s lets the queued posts go together", (relief) => {
  let attempts = 0n;
  const s = new Sending({ attempt: () => ++attempts });
  s.rttMs = 300;
  for (const key of numbered("post", 20)) s.post("c", key);
  for (; s.now < 10_000; s.now += STEP_MS) s.tick();
  const before = attempts;
  if (relief === "a new primary") s.links = [2, undefined];
  else s.ack({ attempt: attempts });
  s.tick();
  expect(attempts - before).toBeGreaterThanOrEqual(4n);
});

/** A sender whose attempts and outcomes are noted. */
function noted() {
  const made: (Terms & { key: string })[] = [];
  const ended: string[] = [];
  const s = new Sending({
    attempt: ({ key }, terms) => made.push({ key, ...terms }),
    saved: ({ key }) => ended.push(key),
    failed: ({ key }, { code }) => ended.push(`${key}: ${code}`),
  });
  const last = (key: string) => made.filter((attempt) => attempt.key === key).at(-1);
  const answer = (key: string, code?: Code) =>
    s.ack({ attempt: last(key)?.attempt, term: 1n, problem: code ? { code } : undefined });
  const pass = (ms: number) => {
    for (const end = s.now + ms; s.now < end; s.now += STEP_MS) s.tick();
  };
  return { s, ended, last, answer, pass };
}

const cancelled = new ShardlineError("cancelled", "");

test("the ack of a repeated key does not lift a cancelled post's barrier, which is forgotten in time", () => {
  const { s, last, answer, pass } = noted();
  const post = s.post("c", "cancelled");
  s.tick();
  s.sender.withdraw(post, cancelled, s.now);
  for (const key of ["repeat", "next"]) {
    s.post("c", key);
    s.tick();
    expect(last(key)?.behind).toMatchObject({ key: "cancelled", lapsesMs: last("cancelled")?.expiresMs });
    answer(key);
  }
  pass(61_000);
  s.post("c", "later");
  s.tick();
  expect(last("later")?.behind).toBeUndefined();
});

test("a barrier does not wait for an attempt that the home has answered", () => {
  const { s, last, pass } = noted();
  const post = s.post("c", "cancelled");
  s.sender.tick({ ...s.moment, networkMs: s.moment.networkMs + 3_600_000 });
  s.ack({ attempt: 1n, term: 1n, timeMs: BigInt(s.moment.networkMs), problem: { code: Code.EXPIRED } });
  pass(200);
  s.sender.withdraw(post, cancelled, s.now);
  s.post("c", "next");
  s.tick();
  expect(last("next")?.behind?.lapsesMs).toBe(last("cancelled")?.expiresMs);
});

test("repeats and reused keys in one flight cost the posts among them one round in all", () => {
  const { s, ended, last, answer, pass } = noted();
  for (const key of ["a", "repeat", "b", "reused", "c"]) s.post("c", key, 0);
  s.tick();
  answer("a", Code.OUT_OF_ORDER);
  answer("repeat");
  answer("b", Code.OUT_OF_ORDER);
  answer("reused", Code.KEY_REUSED);
  answer("c", Code.OUT_OF_ORDER);
  pass(200);
  expect([last("b")?.behind?.key, last("c")?.behind?.key]).toEqual(["a", "b"]);
  for (const key of ["a", "b", "c"]) answer(key);
  expect(ended).toEqual(["reused: key_reused", "a", "repeat", "b", "c"]);
});

test("a deletion that is denied beside an unanswered attempt holds up no post", () => {
  const { s, ended, last, answer, pass } = noted();
  const bytes = new Uint8Array();
  s.sender.push({ channel: "c", key: "deletion", salt: bytes, payload: bytes, deletion: true }, false, 0);
  pass(500);
  answer("deletion", Code.DENIED);
  s.post("c", "next");
  s.tick();
  expect(ended).toEqual(["deletion: denied"]);
  expect(last("next")).toMatchObject({ behind: undefined });
});

test("a sleep that the home and then a beat have told of counts once", () => {
  const { s, last, pass } = noted();
  s.post("c", "awake");
  s.tick();
  const first = last("awake");
  s.ack({ attempt: first?.attempt, timeMs: BigInt(s.offsetMs + 20_000), problem: { code: Code.EXPIRED } });
  s.offsetMs += 20_000;
  pass(200);
  const lateMs = Number((last("awake")?.expiresMs ?? 0n) - (first?.expiresMs ?? 0n)) - 20_000;
  expect(lateMs).toBeGreaterThan(0);
  expect(lateMs).toBeLessThanOrEqual(200);
});

test.each(["a cancel", "a new map"])("%s ends the wait that a refused post has put on its channel", (relief) => {
  const { s, last, pass } = noted();
  const refused = s.post("c", "refused");
  s.tick();
  s.ack({ attempt: 1n, term: 1n, problem: { code: Code.OVERLOADED, retryMs: 600_000 } });
  s.sender.withdraw(s.post("c", "other"), cancelled, s.now);
  s.post("c", "next");
  pass(1000);
  expect(s.sender.lastAttempt).toBe(1);
  if (relief === "a cancel") s.sender.withdraw(refused, cancelled, s.now);
  else s.sender.moveLanes();
  pass(200);
  expect(last(relief === "a cancel" ? "next" : "refused")?.attempt).toBe(2n);
});

test("a post of an earlier run whose key is taken may still be saved", () => {
  const doubts: boolean[] = [];
  const s = new Sending({ attempt() {}, failed: (_, __, maybeSaved) => doubts.push(maybeSaved) });
  s.post("c", "restored", 0, true);
  s.tick();
  s.ack({ attempt: 1n, term: 1n, problem: { code: Code.KEY_REUSED } });
  expect(doubts).toEqual([true]);
});

test("a post that must wait for the bridges' upgrade holds up no other channel", () => {
  const { s, pass } = noted();
  const detail = "the send needs a feature level above 1: upgrade all the bridges";
  s.post("early", "refused");
  s.tick();
  s.ack({ attempt: 1n, term: 1n, problem: { code: Code.UNAVAILABLE, detail, retryMs: 1000 } });
  s.post("other", "plain");
  pass(200);
  expect(s.sender.lastAttempt).toBe(2);
});

test("a refused post is tried once more after a new map, which its leader may have lacked", () => {
  const { s, pass } = noted();
  const refuse = (attempt: bigint) =>
    s.ack({ attempt, term: 1n, problem: { code: Code.OVERLOADED, retryMs: 600_000 } });
  s.post("c", "refused");
  s.tick();
  refuse(1n);
  s.sender.moveLanes();
  pass(200);
  refuse(2n);
  pass(2000);
  expect(s.sender.lastAttempt).toBe(3);
  refuse(3n);
  pass(60_000);
  expect(s.sender.lastAttempt).toBe(3);
});
