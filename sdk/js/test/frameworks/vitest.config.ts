import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    globalSetup: "test/support/program.ts",
    include: ["test/frameworks/*.test.ts"],
    testTimeout: 600_000,
    hookTimeout: 120_000,
    expect: { poll: { timeout: 60_000, interval: 100 } },
  },
});
