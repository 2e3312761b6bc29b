import { mkdir, readdir, readFile, symlink, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { build } from "esbuild";
import { afterAll, beforeAll, expect, test } from "vitest";
import { Network, run } from "./support/network.js";
import { sdkDir } from "./support/program.js";

const network = await Network.start();
afterAll(() => network.stop());

const app = join(network.dir, "app");

beforeAll(async () => {
  const installed = join(app, "node_modules/@shardline/client");
  await mkdir(installed, { recursive: true });
  await run("npm", ["pack", "--pack-destination", app], { cwd: sdkDir });
  const tarball = (await readdir(app)).find((name) => name.endsWith(".tgz")) ?? "";
  await run("tar", ["-xzf", join(app, tarball), "-C", installed, "--strip-components=1"]);
  // The declared dependencies are linked in, so that the test needs no registry.
  const { dependencies } = JSON.parse(await readFile(join(installed, "package.json"), "utf8"));
  for (const name of [...Object.keys(dependencies), "@types"]) {
    await mkdir(dirname(join(app, "node_modules", name)), { recursive: true });
    await symlink(join(sdkDir, "node_modules", name), join(app, "node_modules", name));
  }
});

test("the manual's first example type-checks and runs against the packed package", async () => {
  const manual = await readFile(join(sdkDir, "../../docs/javascript.md"), "utf8");
  await writeFile(join(app, "hello.mjs"), /```js\n(.*?)```/s.exec(manual)?.[1] ?? "");
  const typeCheck = [
    "--noEmit",
    "--allowJs",
    "--checkJs",
    "--strict",
    "--module",
    "nodenext",
    "--types",
    "node",
    "hello.mjs",
  ];
  await run(join(sdkDir, "node_modules/.bin/tsc"), typeCheck, { cwd: app });
  // The example prints messages until it is interrupted.
  const running = run(process.execPath, ["hello.mjs", network.page], { cwd: app });
  let printed = "";
  running.child.stdout?.on("data", (text) => {
    printed += text;
  });
  try {
    await expect.poll(() => printed, { timeout: 30_000 }).toContain("Hello from Node");
    await expect.poll(() => printed, { timeout: 30_000 }).toContain("saved as");
  } finally {
    running.child.kill("SIGINT");
  }
  const { stdout } = await running;
  expect(stdout).toMatch(/saved as 1 by bridge-\d/);
  expect(await network.texts("general")).toEqual(["Hello from Node"]);
});

test("a server's bundle posts, though its bundler has put an empty module in place of an optional one", async () => {
  await writeFile(join(app, "empty.cjs"), "");
  const contents = `${await readFile(join(sdkDir, "test/frameworks/echo.js"), "utf8")}
    echo(JSON.parse(process.argv[2])).then(console.log);`;
  const alias = { bufferutil: join(app, "empty.cjs") };
  await build({
    stdin: { contents, resolveDir: app },
    absWorkingDir: app,
    outfile: "server.cjs",
    bundle: true,
    minify: true,
    platform: "node",
    alias,
  });
  const task = { network: network.key, bridges: network.urls, grants: `${network.page}/grant`, channel: "bundled" };
  const { stdout } = await run(process.execPath, ["server.cjs", JSON.stringify(task)], { cwd: app, timeout: 30_000 });
  expect(stdout).toBe("hello, bundled\n");
});

test("the manifest for installing from git describes the same package", async () => {
  const read = async (path: string) => JSON.parse(await readFile(join(sdkDir, path), "utf8"));
  const [root, own] = [await read("../../package.json"), await read("package.json")];
  const moved = JSON.parse(JSON.stringify(own).replaceAll("./dist/", "./sdk/js/dist/"));
  for (const field of ["name", "version", "engines", "sideEffects", "react-native", "exports", "dependencies"]) {
    expect(root[field], field).toEqual(moved[field]);
  }
  expect(own.devDependencies).toMatchObject(root.devDependencies);
});
