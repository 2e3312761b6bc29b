import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { cp, mkdir, mkdtemp, readdir, readFile, rm, symlink } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, dirname, join } from "node:path";
import { afterAll, expect, onTestFinished, test } from "vitest";
import { launch } from "./support/browser.js";
import { run } from "./support/network.js";
import { program, sdkDir } from "./support/program.js";

/** The system's, since another on the PATH does not see Debian's Flask, HTTPX and PyJWT. */
const PYTHON = process.env.PYTHON ?? "/usr/bin/python3";

const example = join(sdkDir, "../../examples/chat-app");
const guide = await readFile(join(sdkDir, "../../docs/chat-app.md"), "utf8");
const blocks = [...guide.matchAll(/^```(\w*)\n(.*?)\n```$/gms)].map(([, language, code = ""]) => ({ language, code }));

const scratch = await mkdtemp(join(tmpdir(), "shardline-guide-"));
const app = join(scratch, "chat-app");
const env = { ...process.env, PATH: dirname(program) + delimiter + process.env.PATH, PORT: "0" };
const servers: { child: ChildProcess; exited: Promise<unknown> }[] = [];

afterAll(async () => {
  for (const { child } of servers) child.kill();
  await Promise.all(servers.map(({ exited }) => exited));
  await rm(scratch, { recursive: true });
});

/** Stands in for the guide's `npm install`. The declared dependencies are linked in, so that no registry is needed. */
async function install(): Promise<void> {
  // Packing writes dist, which another test may be packing, so this packs a copy.
  const source = join(scratch, "sdk");
  for (const name of ["package.json", "tsconfig.build.json", "src"]) {
    await cp(join(sdkDir, name), join(source, name), { recursive: true });
  }
  await symlink(join(sdkDir, "node_modules"), join(source, "node_modules"));
  await cp(example, app, { recursive: true });
  const { stdout: tarball } = await run("npm", ["pack", "--silent", source], { cwd: app });
  const installed = join(app, "node_modules/@shardline/client");
  await mkdir(installed, { recursive: true });
  await run("tar", ["-xzf", join(app, tarball.trim()), "-C", installed, "--strip-components=1"]);

  const manifest = async (dir: string) => JSON.parse(await readFile(join(dir, "package.json"), "utf8"));
  const declared = { ...(await manifest(installed)).dependencies, ...(await manifest(app)).devDependencies };
  expect((await manifest(sdkDir)).devDependencies).toMatchObject((await manifest(app)).devDependencies);
  for (const name of [...Object.keys(declared), ".bin"]) {
    await mkdir(dirname(join(app, "node_modules", name)), { recursive: true });
    await symlink(join(sdkDir, "node_modules", name), join(app, "node_modules", name));
  }
}

/** Starts a server, and resolves with the first address that it prints. */
function serve(command: string): Promise<URL> {
  const child = spawn("sh", ["-c", `exec ${command}`], { cwd: app, env });
  servers.push({ child, exited: once(child, "exit") });
  return new Promise((resolve, reject) => {
    let output = "";
    const read = (chunk: Buffer) => {
      output += chunk;
      const address = /(http:\/\/127\.0\.0\.1:\d+)\s/.exec(output)?.[1];
      if (address) resolve(new URL(address));
    };
    child.stdout.on("data", read);
    child.stderr.on("data", read);
    child.on("close", () => reject(new Error(`${command} ended: ${output}`)));
  });
}

test("each piece of code in the guide is in the example", async () => {
  const unindented = (code: string) => `\n${code.replaceAll(/^ +/gm, "")}\n`;
  const names = ["backend.py", ...(await readdir(join(example, "src"))).map((name) => `src/${name}`)];
  const files = await Promise.all(names.map(async (name) => unindented(await readFile(join(example, name), "utf8"))));
  const pieces = blocks.filter(({ language }) => language !== "sh").map(({ code }) => unindented(code));
  expect(pieces).not.toEqual([]);
  expect(pieces.filter((piece) => !files.some((file) => file.includes(piece)))).toEqual([]);
});

test("the guide's commands run the example outside the checkout", { timeout: 180_000 }, async () => {
  const [setup = [], [up = "", backend = "", tour = ""] = []] = blocks
    .filter(({ language }) => language === "sh")
    .map(({ code }) => code.split("\n"));
  await install();
  await run("sh", ["-c", setup.at(-1) ?? ""], { cwd: app, env });
  await serve(up);
  const address = await serve(backend.replace(/^python3/, PYTHON));

  const { stdout } = await run("sh", ["-c", `exec ${tour}`], {
    cwd: app,
    env: { ...env, PORT: address.port },
    timeout: 120_000,
  });
  await expect(stdout).toMatchFileSnapshot("data/chat-app-tour.txt");

  const browser = await launch(join(scratch, "profile"));
  onTestFinished(() => browser.close());
  const [first, second] = [await browser.newPage(), await browser.newPage()];
  const tabs = [first, second];
  const newest = (tab: typeof first) => expect.poll(() => tab.locator("li").last().textContent());
  for (const tab of tabs) {
    await tab.goto(address.href);
    await newest(tab).toBe("ada: Bring a clock");
  }
  for (const [i, tab] of tabs.entries()) {
    await tab.getByLabel("Message").fill(`<b>Tab ${i}</b>`);
    await tab.getByLabel("Message").press("Enter");
    for (const open of tabs.slice(i)) await newest(open).toBe(`bob: <b>Tab ${i}</b>`);
    await tab.close();
  }

  const [hasty, later] = [await browser.newPage(), await browser.newPage()];
  await hasty.goto(address.href);
  await newest(hasty).toBe("bob: <b>Tab 1</b>");
  await hasty.evaluate(() => {
    // The tab ends before the client has heard of the post.
    BroadcastChannel.prototype.postMessage = () => {};
  });
  await hasty.getByLabel("Message").fill("Last words");
  await hasty.getByLabel("Message").press("Enter");
  await hasty.close();
  await later.goto(address.href);
  await later.locator("li", { hasText: "Last words" }).getByText("Retry").click();
  await newest(later).toBe("bob: Last words");
});
