import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";

export const sdkDir = fileURLToPath(new URL("../..", import.meta.url));
export const program = `${sdkDir}node_modules/.cache/shardline`;

/** Builds the Go program, with the chat page as it is in web/dist. */
export function setup(): void {
  execFileSync("go", ["build", "-o", program, "../../cmd/shardline"], { cwd: sdkDir, stdio: "inherit" });
}
