// These install from the registry and take minutes, so they run only with `npm run frameworks`.
import { spawn } from "node:child_process";
import { cp, mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { build } from "esbuild";
import { afterAll, expect, onTestFinished, test } from "vitest";
import { launch } from "../support/browser.js";
import { chatInHermes, hasHermes } from "../support/hermes.js";
import { Network, run } from "../support/network.js";
import { reservePort } from "../support/ports.js";
import { sdkDir } from "../support/program.js";

const here = join(sdkDir, "test/frameworks");
const network = await Network.start();
afterAll(() => network.stop());
const packed = await run("npm", ["pack", "--silent", "--pack-destination", network.dir], { cwd: sdkDir });
const tarball = join(network.dir, packed.stdout.trim());
// Nuxt builds otherwise if it finds the variables of a test runner.
const env = {
  PATH: process.env.PATH,
  HOME: process.env.HOME,
  NEXT_TELEMETRY_DISABLED: "1",
  NUXT_TELEMETRY_DISABLED: "1",
};

const taskFor = (channel: string, grants = `${network.page}/grant`) =>
  JSON.stringify({ network: network.key, bridges: network.urls, grants, channel });

async function install(name: string, packages: string[], template?: string): Promise<string> {
  const cwd = join(network.dir, name);
  await (template ? cp(join(here, template), cwd, { recursive: true }) : mkdir(cwd));
  onTestFinished(() => rm(cwd, { recursive: true }));
  await cp(join(here, "echo.js"), join(cwd, "echo.js"));
  await writeFile(join(cwd, "package.json"), '{"type":"module"}');
  // SvelteKit bundles only what is saved so.
  await run("npm", ["install", "--save-dev", "--no-audit", "--no-fund", ...packages], { cwd });
  return cwd;
}

const next = { template: "next", builder: "next", server: ["node_modules/.bin/next", "start", "-H", "127.0.0.1"] };
const react = ["react@19.3.1", "react-dom@19.3.1"];
const svelte = ["svelte@5.66.0", "vite@7.3.8", "@sveltejs/vite-plugin-svelte@6.2.4", "@sveltejs/adapter-node@5.5.8"];

test.each([
  { name: "next-15", ...next, packages: ["next@15.5.31", ...react] },
  { name: "next-16", ...next, packages: ["next@16.5.3", ...react] },
  { name: "nuxt", template: "nuxt", builder: "nuxt", server: [".output/server/index.mjs"], packages: ["nuxt@3.21.11"] },
  {
    name: "sveltekit",
    template: "sveltekit",
    builder: "vite",
    server: ["build"],
    packages: ["@sveltejs/kit@2.70.4", ...svelte],
  },
])("a production build of $name posts and reads, on its server and in its page", async (framework) => {
  const { name, template, builder, server, packages } = framework;
  const cwd = await install(name, [tarball, ...packages], template);
  await run(`node_modules/.bin/${builder}`, ["build"], { cwd, env });
  const PORT = String(await reservePort());
  const origin = `http://127.0.0.1:${PORT}`;
  const serving = spawn(process.execPath, server, { cwd, env: { ...env, PORT, HOST: "127.0.0.1" }, stdio: "inherit" });
  onTestFinished(() => void serving.kill("SIGKILL"));
  await expect.poll(async () => (await fetch(origin)).status).toBe(200);
  const request = { method: "POST", headers: { "content-type": "application/json" }, body: taskFor(`${name} server`) };
  expect(await (await fetch(`${origin}/echo`, request)).text()).toBe(`hello, ${name} server`);

  const browser = await launch(join(cwd, "profile"));
  onTestFinished(() => browser.close());
  await browser.route(`${origin}/grant`, async (route) => {
    await route.fulfill({ json: { grant: await network.grant("ada", route.request().postDataJSON().identity) } });
  });
  const page = await browser.newPage();
  await page.goto(origin);
  await page.waitForFunction("!!window.echo");
  expect(await page.evaluate(`echo(${taskFor(`${name} page`, "/grant")})`)).toBe(`hello, ${name} page`);
});

test.runIf(hasHermes)("Metro's production bundle chats under Hermes", async () => {
  const metro = ["metro@0.83.8", "@react-native/babel-preset@0.81.6", "@babel/core@7", "@babel/runtime@7"];
  const cwd = await install("metro", [tarball, ...metro], "metro");
  for (const name of ["hermes-app", "hermes-host"]) {
    const { outputFiles } = await build({ entryPoints: [join(sdkDir, `test/support/${name}.ts`)], write: false });
    const source = outputFiles[0]?.text.replace("../../src/index-native.js", "@shardline/client");
    await writeFile(join(cwd, `${name}.js`), source ?? "");
  }
  await writeFile(join(cwd, "talk.js"), "export const textOf = ({ payload }) => new TextDecoder().decode(payload);");
  await run(
    "node_modules/.bin/metro",
    ["build", "hermes-app.js", "--out=bundle.js", "--platform=android", "--minify"],
    { cwd, env },
  );
  await chatInHermes(network, await readFile(join(cwd, "bundle.js"), "utf8"));
});

test("the last commit installs from its git URL", async () => {
  const cwd = await install("git", [`git+file://${resolve(sdkDir, "../..")}`]);
  const script = `import("./echo.js").then(({ echo }) => echo(${taskFor("git")})).then(console.log)`;
  expect((await run(process.execPath, ["-e", script], { cwd })).stdout).toBe("hello, git\n");
});
