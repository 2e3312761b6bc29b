import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readdir, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { importPKCS8, SignJWT } from "jose";
import { WebSocket } from "ws";
import { Client, type Options } from "../../src/index.js";
import type { Fault, Stage } from "./one-fault.js";
import { auditProgram, program } from "./program.js";

export const run = promisify(execFile);

export interface Node {
  name: string;
  role: "bridge" | "gateway" | "peer";
  pid: number;
  dir: string;
  argv: string[];
  address: string;
  admin: string;
  web: string;
  api: string;
  token: string;
}

export interface Rights {
  seconds?: number;
  /** The channels that the grant covers begin with this. */
  prefix?: string;
  /** The seconds by which the backend's clock is fast. */
  ahead?: number;
  moderates?: boolean;
  /** Any further claims. */
  claims?: object;
}

/** A network from `shardline up`: real bridges and one Go peer, each its own process. */
export class Network implements Stage {
  private readonly clients: Client[] = [];
  private readonly restarted: ChildProcess[] = [];
  /** In nanoseconds, as the bridge's conditions take it. */
  private roundTrip = 0;

  private constructor(
    readonly dir: string,
    readonly page: string,
    readonly key: string,
    readonly nodes: Node[],
    private readonly up: ChildProcess,
  ) {}

  static async start({ shards = 2, bridges = 3, gateways = 0, peers = 1 } = {}): Promise<Network> {
    const dir = await mkdtemp(join(tmpdir(), "shardline-js-"));
    const flags = [`--dir=${dir}`, `--shards=${shards}`, `--bridges=${bridges}`, `--peers=${peers}`];
    if (gateways > 0) flags.push(`--gateways=${gateways}`);
    const up = spawn(program, ["up", ...flags]);
    const page = await new Promise<string>((resolve, reject) => {
      let output = "";
      const read = (chunk: Buffer) => {
        output += chunk;
        const url = /browser:\s+(http:\S+)\s/.exec(output)?.[1];
        if (url) resolve(url);
      };
      up.stdout.on("data", read);
      up.stderr.on("data", read);
      up.on("exit", () => reject(new Error(`up ended: ${output}`)));
    });
    const { network } = await (await fetch(`${page}/config`)).json();
    return new Network(dir, page, network, JSON.parse(await readFile(join(dir, "nodes.json"), "utf8")), up);
  }

  get bridges(): Node[] {
    return this.nodes.filter(({ role }) => role === "bridge");
  }

  get gateways(): Node[] {
    return this.nodes.filter(({ role }) => role === "gateway");
  }

  get urls(): string[] {
    return this.bridges.map(({ web }) => web);
  }

  node(name: string | undefined): Node {
    const node = this.nodes.find((candidate) => candidate.name === name);
    if (!node) throw new Error(`there is no node ${name}`);
    return node;
  }

  /** Issues a grant as an application's backend would. */
  async grant(
    user: string,
    identity: string,
    { seconds = 3600, prefix = "", ahead = 0, moderates, claims }: Rights = {},
  ): Promise<string> {
    const issuer = await importPKCS8(await readFile(join(this.dir, "issuer.pem"), "utf8"), "EdDSA");
    const scope = { prefixes: [prefix] };
    const excepts = JSON.stringify(claims ?? {}).includes('"except"');
    return new SignJWT({ identity, read: scope, post: scope, moderate: moderates ? scope : undefined, ...claims })
      .setProtectedHeader({ alg: "EdDSA", ...(excepts && { crit: ["except"], except: true }) })
      .setSubject(user)
      .setIssuedAt(Math.floor(Date.now() / 1000) + ahead)
      .setExpirationTime(`${seconds}s`)
      .sign(issuer, { crit: { except: true } });
  }

  async client(user: string, options: Partial<Options> = {}): Promise<Client> {
    const grant = (identity: string) => this.grant(user, identity);
    const client = await Client.open({ network: this.key, bridges: this.urls, grant, WebSocket, ...options });
    this.clients.push(client);
    return client;
  }

  /** A channel's texts as the Go peer reads them. */
  async texts(channel: string): Promise<string[]> {
    const { api, token } = this.node("peer-0");
    const response = await fetch(`${api}/v1/messages?${new URLSearchParams({ channel })}`, {
      headers: { authorization: `Bearer ${token}` },
    });
    const lines = (await response.text())
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line));
    if (!lines.at(-1).end) throw new Error(`the peer's answer has no end: ${JSON.stringify(lines.at(-1))}`);
    return lines.slice(0, -1).map(({ text }) => text);
  }

  async command(...words: string[]): Promise<void> {
    await run(program, [...words, `--dir=${this.dir}`]);
  }

  async liftLimits(): Promise<void> {
    const limits = ["user-message", "channel-message", "channel-byte"].flatMap((of) => [`${of}-rate`, `${of}-burst`]);
    await this.command("network", "set", ...limits.map((limit) => `--${limit}=1000000000`));
  }

  signal(name: string | undefined, signal: NodeJS.Signals): void {
    process.kill(this.node(name).pid, signal);
  }

  /** On a busy machine a bridge's threads can run on well after the signal, so it waits for them where /proc shows them. */
  async freeze(name: string | undefined): Promise<void> {
    this.signal(name, "SIGSTOP");
    const threads = `/proc/${this.node(name).pid}/task`;
    const stateOf = (thread: string) => readFile(join(threads, thread, "status"), "utf8").catch(() => "");
    for (const thread of await readdir(threads).catch(() => [])) {
      while (/^State:\t[^T]/m.test(await stateOf(thread))) await sleep(5);
    }
  }

  /** Kills a bridge, and waits until its ports are free. */
  async kill(name: string | undefined): Promise<void> {
    this.signal(name, "SIGKILL");
    while (await this.answers(name, "livez")) await sleep(20);
  }

  /** Starts a dead bridge again. */
  launch(name: string | undefined, ...flags: string[]): void {
    this.spawn(this.node(name), program, flags);
  }

  /** Starts a dead bridge as another build of the program. */
  launchAs(name: string, path: string): void {
    this.spawn(this.node(name), path, []);
  }

  /** Starts every bridge again as one that `fail` works on, with this round trip on every link. */
  async allowCuts(roundTripMs = 0): Promise<void> {
    this.roundTrip = roundTripMs * 1e6;
    const conditions = `--conditions=${JSON.stringify({ RoundTrip: this.roundTrip })}`;
    for (const { name } of this.bridges) await this.kill(name);
    for (const bridge of this.bridges) this.spawn(bridge, auditProgram, [conditions]);
    await this.command("network", "check", "--wait=30s");
  }

  async fail(name: string | undefined, fault: Fault): Promise<void> {
    if (fault === "frozen") return this.freeze(name);
    const { mute, deaf, bridges = 0, clients } = fault;
    const victim = this.node(name);
    const others = this.bridges.filter((bridge) => bridge !== victim).slice(0, bridges);
    const holdUp = async ({ admin }: Node, far: string[], writes?: boolean, reads?: boolean) => {
      const body = JSON.stringify({ Mute: writes ? far : [], Deaf: reads ? far : [], RoundTrip: this.roundTrip });
      if (!(await fetch(`${admin}/conditions`, { method: "POST", body })).ok) throw new Error("the cut was refused");
    };
    // A link obeys only the bridge that dialled it.
    for (const other of others) await holdUp(other, [victim.address], deaf, mute);
    await holdUp(victim, [...others.map(({ address }) => address), ...(clients ? ["peers"] : [])], mute, deaf);
  }

  async until(name: string | undefined, path: "status" | "readyz"): Promise<void> {
    while (!(await this.answers(name, path))) await sleep(50);
  }

  async links(name: string | undefined): Promise<number> {
    return (await (await fetch(`${this.node(name).admin}/status`)).json()).links;
  }

  /** The newest `seq` of a channel that a bridge has applied. */
  async head(name: string | undefined, channel: string): Promise<number> {
    const response = await fetch(`${this.node(name).admin}/status?${new URLSearchParams({ channel })}`);
    return (await response.json()).channel.head;
  }

  async stop(): Promise<void> {
    await Promise.all(this.clients.map((client) => client.close()));
    const running = [this.up, ...this.restarted].filter((child) => child.exitCode === null && !child.signalCode);
    for (const child of running) child.kill(child === this.up ? "SIGINT" : "SIGKILL");
    await Promise.all(running.map((child) => once(child, "exit")));
    await rm(this.dir, { recursive: true });
  }

  private spawn(node: Node, path: string, flags: string[]): void {
    const child = spawn(path, [...node.argv.slice(1), ...flags], { stdio: "ignore" });
    node.pid = child.pid as number;
    this.restarted.push(child);
  }

  private answers(name: string | undefined, path: string): Promise<boolean> {
    return fetch(`${this.node(name).admin}/${path}`).then(
      ({ ok }) => ok,
      () => false,
    );
  }
}
