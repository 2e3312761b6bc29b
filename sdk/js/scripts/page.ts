// Builds the chat page into the folder that the Go binary embeds, or into the one that is named.
import { build } from "esbuild";

await build({
  entryPoints: ["main.ts", "style.css", "index.html", "icon.svg"].map((name) => `../../web/src/${name}`),
  outdir: process.argv[2] ?? "../../web/dist",
  loader: { ".html": "copy", ".svg": "copy" },
  tsconfig: "tsconfig.json",
  target: "es2023",
  format: "esm",
  bundle: true,
  minify: true,
  logLevel: "warning",
});
