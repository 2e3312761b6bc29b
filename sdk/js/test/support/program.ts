import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";

export const sdkDir = fileURLToPath(new URL("../..", import.meta.url));
export const program = `${sdkDir}node_modules/.cache/shardline`;
/** Its bridge can be cut off. It runs on Linux. */
export const auditProgram = `${sdkDir}node_modules/.cache/audit`;

/** Builds the Go programs, with the chat page as it is in web/dist. */
export function setup(): void {
  const build = (to: string, from: string) =>
    execFileSync("go", ["build", "-o", to, from], { cwd: sdkDir, stdio: "inherit" });
  build(program, "../../cmd/shardline");
  if (process.platform === "linux") build(auditProgram, "../../test/audit");
}
