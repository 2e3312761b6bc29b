import { expect, test } from "vitest";
import { gives } from "../src/access/scope.js";

test.each([
  [{ channels: ["club"] }, "club", true],
  [{ channels: ["club"] }, "club/a", false],
  [{ prefixes: ["club/"] }, "club/a", true],
  [{ prefixes: ["club/"] }, "club", false],
  [{ members: ["dm/"] }, "dm/bob/ada", true],
  [{ members: ["dm/"] }, "dm/bob/adam", false],
  [{ members: ["dm"] }, "dmada/bob", false],
  [{ members: ["dm"] }, "dms/ada", true],
  [{ members: [""] }, "ada", true],
  [null, "club", false],
])("whether %j covers %s for ada is %s", (read, channel, covers) => {
  expect(gives({ sub: "ada", read }, "read", channel)).toBe(covers);
  expect(gives({ sub: "ada", read }, "post", channel)).toBe(false);
});
