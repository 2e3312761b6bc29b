import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    globalSetup: "test/support/program.ts",
    testTimeout: 60_000,
    hookTimeout: 60_000,
    expect: { poll: { timeout: 30_000, interval: 20 } },
  },
});
