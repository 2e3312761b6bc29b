import { fromBinary } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { StoredDraftSchema } from "../src/gen/draft_pb.js";
import { loadSha256, sha256 } from "../src/protocol/sha256.js";
import type { Draft } from "../src/protocol/statements.js";
import { encodeDraft } from "../src/sending/drafts.js";
import { equal, utf8 } from "../src/util/bytes.js";
import { Stage } from "./model/stage.js";
import { inVirtualTime } from "./model/time.js";
import { follow } from "./model/transcript.js";

await loadSha256();

/** Stores a draft, and checks it as the 0.8.4 client does. */
function soundTo084(extra: Partial<Draft>): boolean {
  const stored = encodeDraft({ channel: "c", key: "k", salt: new Uint8Array(16), payload: utf8("text"), ...extra });
  const { channel, key, salt, payload, deletion, checksum } = fromBinary(StoredDraftSchema, stored);
  return equal(checksum, sha256(utf8(channel), utf8(key), salt, payload, utf8(deletion ? "deletion" : "")));
}

test("the 0.8.4 client takes an unsent post for sound", () => {
  expect(soundTo084({})).toBe(true);
});

// A known issue: see journal/bugs/clients-rollback-to-0.8.4-damages-storage.md.
test.fails("the 0.8.4 client takes an unsent write to state for sound", () => {
  expect(soundTo084({ keyed: true })).toBe(true);
});

/** Tells whether a new client attaches within some time, if the balancer leads only its first dial to a frozen gateway. */
async function attachesWithin(ms: number): Promise<boolean> {
  let attached = false;
  await inVirtualTime(0, async () => {
    const stage = new Stage();
    for (const command of ["gateways", "frozen A", "wait 500", "balance B"]) await follow(stage, command.split(" "));
    attached = (await follow(stage, ["attach", String(ms - 500)])).length > 0;
  });
  return attached;
}

test("a new client gets past a frozen gateway within 3 s, as a Go peer does", async () => {
  expect(await attachesWithin(3000)).toBe(true);
});
