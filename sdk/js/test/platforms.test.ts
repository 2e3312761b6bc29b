import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { type AddressInfo, Socket, type TcpSocketConnectOpts } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { build } from "esbuild";
import { afterAll, afterEach, expect, onTestFinished, test, vi } from "vitest";
import { WebSocketServer } from "ws";
import { Client, IndexedDbStorage } from "../src/index-node.js";
import { defaults } from "../src/options.js";
import { utf8 } from "../src/util/bytes.js";
import { run } from "./support/network.js";
import { sdkDir } from "./support/program.js";

vi.mock("node:dns/promises", () => ({
  lookup: async () => [
    { address: "127.0.0.1", family: 4 },
    { address: "::1", family: 6 },
  ],
}));

const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
server.on("connection", (socket) =>
  socket.on("message", (data: Buffer) => socket.send(`${data.length}`)).send("hello"),
);
await once(server, "listening");
const { port } = server.address() as AddressInfo;
afterAll(() => server.close());
afterEach(() => {
  vi.unstubAllGlobals();
  vi.restoreAllMocks();
});

const refuse = () => Promise.reject(new DOMException("not here", "NotSupportedError"));

test.each([{}, { importKey: refuse }])("a crypto.subtle without Ed25519 is passed over: %#", async (subtle) => {
  vi.stubGlobal("crypto", { subtle, getRandomValues: crypto.getRandomValues.bind(crypto) });
  vi.resetModules();
  const { Identity } = await import("../src/protocol/identity.js");
  const { key, sign } = await Identity.fromSeed(new Uint8Array(32).fill(7));
  expect(await key.verify(utf8("text"), await sign(utf8("text")))).toBe(true);
});

test("WebAssembly that a page's policy forbids is passed over", async () => {
  vi.stubGlobal("WebAssembly", { compile: refuse, instantiate: refuse });
  const { chooseHash } = await import("../src/protocol/primitives.js");
  expect(Buffer.from((await chooseHash())([utf8("abc")])).toString("hex")).toMatch(/^ba7816bf8f01cfea/);
});

test("a page without Web Locks is told what its storage needs", async () => {
  vi.stubGlobal("navigator", {});
  await expect(IndexedDbStorage.open("app")).rejects.toThrow("https:// or localhost");
});

/** Has every connection to the server's address take this long, and every other fail. */
function delayConnections(ms: number): Socket[] {
  const [sockets, connect] = [[] as Socket[], Socket.prototype.connect as (this: Socket, to: unknown) => Socket];
  vi.spyOn(Socket.prototype, "connect").mockImplementation(function (this: Socket, to: unknown) {
    const [{ host }] = [to].flat() as [TcpSocketConnectOpts];
    if (host === "127.0.0.1") setTimeout(() => this.destroyed || connect.call(this, to), ms).unref();
    else this.destroy(new Error(`no route to ${host}`));
    sockets.push(this);
    return this;
  });
  return sockets;
}

const dial = () => new (defaults.WebSocket as NonNullable<typeof defaults.WebSocket>)(`ws://far.invalid:${port}`);

test("a far address is still waited for once the name's next has been tried", async () => {
  const sockets = delayConnections(400);
  const socket = dial();
  onTestFinished(() => socket.terminate?.());
  await new Promise((resolve, reject) => {
    socket.addEventListener("message", resolve);
    socket.addEventListener("error", reject);
  });
  expect(sockets.map(({ destroyed }) => destroyed)).toEqual([false, true]);
});

test("a dial that is given up leaves no connection waiting", async () => {
  const sockets = delayConnections(60_000);
  const socket = dial();
  socket.addEventListener("error", () => {});
  await expect.poll(() => sockets).toHaveLength(2);
  socket.terminate?.();
  await expect.poll(() => sockets.every(({ destroyed }) => destroyed)).toBe(true);
});

test("the status says why a dial has failed", async () => {
  delayConnections(0);
  const grant = () => new Promise<string>(() => {});
  const client = await Client.open({ network: "A".repeat(43), bridges: [`ws://[::1]:${port}`], grant });
  onTestFinished(() => client.close());
  await expect.poll(() => client.status.error?.message).toContain("no route to ::1");
});

test("a server bundle in which the optional bufferutil is an empty module can send", async () => {
  const dir = await mkdtemp(join(tmpdir(), "shardline-bundle-"));
  onTestFinished(() => rm(dir, { recursive: true }));
  const [empty, outfile] = [join(dir, "empty.cjs"), join(dir, "server.cjs")];
  await writeFile(empty, "");
  const contents = `
    import "./src/index-node.js";
    import { defaults } from "./src/options.js";
    const socket = new defaults.WebSocket("ws://127.0.0.1:${port}");
    socket.addEventListener("message", ({ data }) => {
      if (data === "hello") return socket.send(new Uint8Array(1000));
      console.log(data, process.env.WS_NO_BUFFER_UTIL ?? "unset");
      socket.terminate();
    });`;
  const stdin = { contents, resolveDir: sdkDir };
  await build({
    stdin,
    outfile,
    bundle: true,
    platform: "node",
    ignoreAnnotations: true,
    alias: { bufferutil: empty },
  });
  expect((await run(process.execPath, [outfile])).stdout).toBe("1000 unset\n");
});
