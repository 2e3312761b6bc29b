import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { build } from "esbuild";
import { WebSocket } from "ws";
import { Deferred } from "../../src/util/deferred.js";
import { findChromium } from "./browser.js";
import { sdkDir } from "./program.js";

const FLAGS = [
  "--headless",
  "--remote-debugging-port=0",
  "--disable-gpu",
  "--disable-quic",
  "--no-first-run",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
  ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
];

// biome-ignore lint/suspicious/noExplicitAny: each DevTools method has its own result.
type Result = any;
type Exports = Record<string, (...args: never[]) => unknown>;

async function serve(module: string): Promise<Server> {
  const entryPoints = [join(sdkDir, module)];
  const { outputFiles } = await build({ entryPoints, bundle: true, format: "esm", write: false });
  const server = createServer((request, response) => {
    const script = request.url === "/module.js";
    response
      .setHeader("content-type", script ? "text/javascript" : "text/html")
      .end(script ? outputFiles[0]?.text : "");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server;
}

/**
 * Runs a module's functions in headless Chromium, with IndexedDB on disk. It does without
 * Playwright, which has the page copy every WebSocket message to the debugger.
 */
export class Sandbox<Module extends Exports> {
  private readonly answers: Deferred<Result>[] = [];
  private sessionId?: string;
  private targetId?: string;

  private constructor(
    readonly dir: string,
    private readonly server: Server,
    private readonly chromium: ChildProcess,
    private readonly devTools: WebSocket,
  ) {
    devTools.on("message", (text) => {
      const { id, result, error } = JSON.parse(String(text));
      if (error) this.answers[id]?.reject(new Error(error.message));
      else this.answers[id]?.resolve(result);
    });
  }

  static async open<Module extends Exports>(module: string, flags: string[] = []): Promise<Sandbox<Module>> {
    return Sandbox.start(await mkdtemp(join(tmpdir(), "shardline-js-")), await serve(module), flags);
  }

  private static async start<Module extends Exports>(
    dir: string,
    server: Server,
    flags: string[] = [],
  ): Promise<Sandbox<Module>> {
    const chromium = spawn(findChromium(), [...FLAGS, ...flags, `--user-data-dir=${dir}`]);
    const url = await new Promise<string>((resolve, reject) => {
      createInterface(chromium.stderr).on("line", (line) => {
        if (line.startsWith("DevTools listening on ")) resolve(line.slice(line.indexOf("ws://")));
      });
      chromium.on("exit", () => reject(new Error("Chromium did not start")));
    });
    const devTools = new WebSocket(url);
    await once(devTools, "open");
    return new Sandbox(dir, server, chromium, devTools);
  }

  get origin(): string {
    return `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  /** Opens a fresh page in place of the last, with its main thread slowed by a factor. */
  async load(slowdown: number): Promise<void> {
    this.sessionId = undefined;
    if (this.targetId) await this.command("Target.closeTarget", { targetId: this.targetId });
    ({ targetId: this.targetId } = await this.command("Target.createTarget", { url: "about:blank" }));
    const { targetId } = this;
    ({ sessionId: this.sessionId } = await this.command("Target.attachToTarget", { targetId, flatten: true }));
    await this.command("Page.navigate", { url: this.origin });
    await this.command("Emulation.setCPUThrottlingRate", { rate: slowdown });
  }

  async call<Name extends keyof Module & string>(
    name: Name,
    ...args: Parameters<Module[Name]>
  ): Promise<Awaited<ReturnType<Module[Name]>>> {
    const expression = `import("/module.js").then((module) => module.${name}(...${JSON.stringify(args)}))`;
    const answer = await this.command("Runtime.evaluate", { expression, awaitPromise: true, returnByValue: true });
    if (answer.exceptionDetails) throw new Error(answer.result.description);
    return answer.result.value;
  }

  command(method: string, params = {}): Promise<Result> {
    const answer = new Deferred<Result>();
    const id = this.answers.push(answer) - 1;
    this.devTools.send(JSON.stringify({ id, method, params, sessionId: this.sessionId }));
    return answer.promise;
  }

  /** Returns its successor, with the same profile and origin. */
  async restart(whileStopped: () => Promise<void>): Promise<Sandbox<Module>> {
    await this.stop();
    await whileStopped();
    return Sandbox.start(this.dir, this.server);
  }

  /** Like `restart`, after all its processes have been killed. */
  async crash(): Promise<Sandbox<Module>> {
    this.sessionId = undefined;
    const { processInfo } = await this.command("SystemInfo.getProcessInfo");
    for (const { id } of processInfo) {
      try {
        process.kill(id, "SIGKILL");
      } catch {
        // It has gone with its parent.
      }
    }
    await once(this.chromium, "close");
    return Sandbox.start(this.dir, this.server);
  }

  async close(): Promise<void> {
    await this.stop();
    this.server.close();
    await rm(this.dir, { recursive: true, maxRetries: 5 });
  }

  private async stop(): Promise<void> {
    this.sessionId = undefined;
    void this.command("Browser.close");
    await once(this.chromium, "exit");
  }
}
