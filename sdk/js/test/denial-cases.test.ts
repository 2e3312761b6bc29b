import { readFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { importPKCS8, SignJWT } from "jose";
import { afterAll, expect, test } from "vitest";
import { type Client, ShardlineError } from "../src/index.js";
import { Network, run } from "./support/network.js";
import { program } from "./support/program.js";

const FILE = new URL("../../../test/client/testdata/denials.txt", import.meta.url);
const cases = readFileSync(FILE, "utf8")
  .split("\n")
  .filter((line) => line !== "" && !line.startsWith("#"))
  .map((line) => line.split(/\s+/) as [string, string, string, string, string])
  .flatMap(([name, held, event, backend, outcome]) =>
    [true, false].map((acts) => ({ name, held, event, backend, outcome, acts })),
  )
  .filter(({ event, acts }) => acts || !event.startsWith("user-"));

const network = await Network.start({ shards: 1 });
afterAll(() => network.stop());
await network.liftLimits();
const admin = await network.client("admin", {
  grant: (key) => network.grant("admin", key, { claims: { act_for: true } }),
});

const nowSeconds = () => Math.floor(Date.now() / 1000);
const until = (seconds: number) => sleep(Math.max(seconds * 1000 - Date.now(), 0) + 20);

/** `expect.poll` cannot tell tests apart that run at once. */
async function eventually(holds: () => boolean | Promise<boolean>): Promise<void> {
  while (!(await holds())) await sleep(20);
}

async function sign(file: string, claims: object): Promise<string> {
  const issuer = await importPKCS8(await readFile(join(network.dir, file), "utf8"), "EdDSA");
  return new SignJWT({ ...claims }).setProtectedHeader({ alg: "EdDSA" }).sign(issuer);
}

/** The issuers that are listed. Changes take turns. */
const issuers = new Map<string, string>();
let lastChange = Promise.resolve();
function changeIssuers(change: () => void): Promise<void> {
  lastChange = lastChange.then(() => {
    change();
    return network.command("network", "set", ...[...issuers.values()].map((key) => `--issuer=${key}`));
  });
  return lastChange;
}
const leakedFile = (acts: boolean) => `leaked-${acts}.pem`;
for (const file of ["issuer.pem", leakedFile(true), leakedFile(false)]) {
  issuers.set(file, (await run(program, ["key", join(network.dir, file)])).stdout.trim());
}
await changeIssuers(() => {});

async function revoke(claims: object): Promise<void> {
  const { api, token } = network.node("peer-0");
  const request = { method: "POST", headers: { authorization: `Bearer ${token}` } };
  const body = await sign("issuer.pem", { revoke: true, iat: nowSeconds(), ...claims });
  await eventually(async () => (await fetch(`${api}/v1/revocations`, { ...request, body })).ok);
}

type Event = { kind: string; error?: Error };

/** Settles at the first event of a kind, or at the end. */
function first(kinds: string[], open: (handler: (event: Event) => void) => { close(): unknown }): Promise<void> {
  return new Promise((resolve, reject) => {
    const stream = open(({ kind, error }) => {
      if (kind === "ended") reject(error);
      else if (kinds.includes(kind)) resolve(void stream.close());
    });
  });
}

/** Repeats a call that is not stored, as the manual says to. */
async function patiently(call: () => Promise<unknown>): Promise<unknown> {
  for (; ; await sleep(100)) {
    try {
      return await call();
    } catch (error) {
      if (!(error instanceof ShardlineError && error.transient)) throw error;
    }
  }
}

function callsOf(client: Client, channel: string, id: string, after: string, as: string | undefined) {
  const writes = {
    send: async () => (await client.send(channel, "hello", { as })).saved,
    delete: async () => (await client.delete(channel, id, { as })).saved,
    setState: async () => (await client.setState(channel, "mood", "fine", { as })).saved,
    clearState: async () => (await client.clearState(channel, "draft", { as })).saved,
    signal: () => patiently(() => client.signal(channel, "typing", { as })),
  };
  const reads = {
    history: () => patiently(() => client.history(channel)),
    message: () => patiently(() => client.message(channel, id)),
    state: () => patiently(() => client.state(channel)),
    presence: () => patiently(() => client.presence(["bob"])),
    followState: () => first(["changes"], (handler) => client.followState(channel, handler, { after })),
    subscribe: () => first(["messages"], (handler) => client.subscribe(channel, handler, { start: "beginning" })),
    watch: () => first(["head"], (handler) => client.watch(channel, handler)),
    listen: () => first(["count"], (handler) => client.listen(channel, handler)),
  };
  return Object.entries(as ? writes : { ...writes, ...reads });
}

test.concurrent.each(cases)("$name, with as: $acts", async ({ name, held, event, backend, outcome, acts }) => {
  const user = `${name}-${acts}`;
  const [holder, channel] = [acts ? `agent-${user}` : user, `dm/${user}/bob`];
  const { id } = await (await admin.send(channel, "mine", { as: user })).saved;
  const { cursor } = await admin.state(channel);
  await (await admin.setState(channel, "mood", "new", { as: user })).saved;

  let [does, token, endsAt, answered] = [held, "", 0, 0];
  async function grant(identity: string): Promise<string> {
    answered++;
    if (does === "repeats") return token;
    if (does === "fails" || (does === "mends" && held === "brief")) throw new Error("the backend is down");
    const [scope, iat] = [
      { members: [does === "omits" ? "inbox/" : "dm/"] },
      nowSeconds() - (backend === "lags" ? 2 : 0),
    ];
    const rights = { read: scope, post: scope, presence: does !== "omits", act_for: acts };
    const readmit = does === "readmits" ? [user] : [];
    endsAt = iat + (does === "brief" ? 3 : 3600);
    const file = event === "dropped" && does !== "mended" ? leakedFile(acts) : "issuer.pem";
    token = await sign(file, { sub: holder, identity, iat, exp: endsAt, readmit, ...rights });
    return token;
  }
  const client = await network.client(holder, { grant });
  await eventually(() => client.status.state === "connected");

  does = backend;
  if (held === "brief") await until(endsAt);
  else if (event === "dropped") await changeIssuers(() => issuers.delete(leakedFile(acts)));
  else if (event === "revoked") await revoke({ sub: holder });
  else if (event === "revoked-here") await revoke({ sub: holder, channel });
  else if (event.startsWith("user-")) {
    const exp = event === "user-timed-out" ? nowSeconds() + 10 : undefined;
    await revoke({ sub: user, exp });
    // Only a later grant readmits.
    await until((exp ?? nowSeconds()) + 1);
  }
  const as = acts ? user : undefined;
  if (outcome === "denied" && event !== "none") {
    // Two bridges confirm a revocation, and the client's may be the third.
    await eventually(async () => (await client.signal(channel, "", { as }).catch(({ code }) => code)) === "denied");
  }
  const calls = callsOf(client, channel, id, cursor, as).filter(
    // The right to ask who is online belongs to no channel, and a banned user's subscription only stalls.
    ([call]) => !(call === "presence" && event === "revoked-here") && !(call === "subscribe" && backend === "fails"),
  );
  const outcomes = calls.map(([call, make]) =>
    make().then(
      () => `${call}: succeeds`,
      (error) => `${call}: ${error.code}`,
    ),
  );
  if (backend === "mends") {
    const before = answered;
    await eventually(() => answered > before + 1);
    does = "mended";
  }
  const expected = outcome === "denied" ? "denied" : "succeeds";
  expect(await Promise.all(outcomes)).toEqual(calls.map(([call]) => `${call}: ${expected}`));
});
