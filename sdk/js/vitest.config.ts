import { defaultExclude, defineConfig } from "vitest/config";

/** These hold real bridges to real time, so no other file's network may take their processors. */
const TIMED = ["test/reads.test.ts"];

const limits = {
  testTimeout: 60_000,
  hookTimeout: 60_000,
  expect: { poll: { timeout: 30_000, interval: 20 } },
};

export default defineConfig({
  test: {
    globalSetup: "test/support/program.ts",
    projects: [
      { test: { ...limits, name: "all", exclude: [...defaultExclude, ...TIMED, "test/frameworks/**"] } },
      { test: { ...limits, name: "timed", include: TIMED, sequence: { groupOrder: 1 } } },
    ],
  },
});
