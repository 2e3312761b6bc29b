import { transformSync } from "@swc/wasm";
import { build } from "esbuild";
import { onTestFinished, test } from "vitest";
import { chatInHermes, hasHermes } from "./support/hermes.js";
import { Network } from "./support/network.js";
import { sdkDir } from "./support/program.js";

/** Hermes has no classes and no block scope, so React Native rewrites them too. Powers must stay, for BigInt. */
async function compile(module: string): Promise<string> {
  const { outputFiles } = await build({ entryPoints: [sdkDir + module], bundle: true, target: "es2020", write: false });
  const env = { targets: { ie: "11" }, exclude: ["transform-exponentiation-operator"] };
  return transformSync(outputFiles[0]?.text ?? "", { env, isModule: false }).code;
}

test.runIf(hasHermes)(
  "under Hermes, with no WebAssembly, WebCrypto or TextDecoder, a client posts, reads, watches and outlives a bridge",
  async () => {
    const [network, script] = await Promise.all([Network.start(), compile("test/support/hermes-app.ts")]);
    onTestFinished(() => network.stop());
    await chatInHermes(network, script);
  },
);
