import { readFileSync } from "node:fs";
import { create } from "@bufbuild/protobuf";
import { UnsecuredJWT } from "jose";
import { expect, test } from "vitest";
import { Appeal } from "../src/access/appeal.js";
import { Grants } from "../src/access/grants.js";
import { Code, Lack, ProblemSchema, RejectedSchema } from "../src/gen/wire_pb.js";

const FILE = new URL("../../../internal/peer/renewal/testdata/denials.txt", import.meta.url);
const [, ...stories] = readFileSync(FILE, "utf8").trim().split("\n\n");

const cases = stories.flatMap((story) => {
  const [title, ...lines] = story.split("\n");
  return [undefined, "ada"].flatMap((as) => ["0.9.0", "current"].map((bridge) => ({ title, lines, as, bridge })));
});

test.each(cases)("$title As $as, at a $bridge bridge.", async ({ lines, as, bridge }) => {
  let [token, seconds, down, omits] = ["", 0, false, false];
  const grants = new Grants(
    () => (down ? Promise.reject(new Error("down")) : token),
    () => seconds * 1000,
    () => {},
  );
  const appeal = new Appeal(grants, { channel: "dm/ada/bob", rights: ["post"], as });
  let review = appeal.attempt();
  for (const line of lines) {
    const [command, word, outcome] = line.split(" ");
    down = command === "fail";
    if (down) await expect(grants.refresh()).rejects.toThrow("down");
    else if (command === "revoke") {
      const [grant, ban] = [token.slice(-16), { channel: word, throughMs: BigInt(seconds * 1000) }];
      grants.reject(create(RejectedSchema, { grant, withdrawn: true, revoked: true, partly: true, ban }));
    } else if (command === "grant") {
      omits = word === "omits";
      const claims = { sub: as ? "bot" : "ada", act_for: true, post: { members: [omits ? "inbox/" : "dm/"] } };
      token = new UnsecuredJWT({ iat: seconds, exp: seconds + 3600, ...claims }).encode() + grants.calls;
      await grants.refresh();
    } else if (command === "wait") seconds += Number(word);
    else if (command === "attempt") review = appeal.attempt();
    else if (command === "withdraw")
      grants.reject(create(RejectedSchema, { grant: token.slice(-16), withdrawn: true }));
    else if (command === "denied") {
      const reason = omits ? { lack: Lack.RIGHT, judgedGrant: token.slice(-16) } : { lack: Lack.GRANT };
      const { code } = review(create(ProblemSchema, { code: Code.DENIED, ...(bridge === "current" && reason) }));
      expect(code === Code.DENIED ? "final" : "waits").toBe(outcome);
    } else throw new Error(`there is no command ${command}`);
  }
});
