import { expect, test } from "vitest";
import { Footprints } from "../src/reading/footprints.js";

function through(last: number): Footprints {
  const footprints = new Footprints();
  for (let seq = 1; seq <= last; seq++) footprints.note({ seq, epoch: 1, time: 1_800_000_000_000 + seq * 10 });
  return footprints;
}

test("footprints have the bytes that Go gives them", () => {
  expect(Buffer.from(through(40).encode("club") ?? []).toString("hex")).toBe(
    "01018aa0f1c2b134074604280428042804280214021402140214010a010a010a010a010a010a010a010a",
  );
});

test("footprints leave room in a query for the longest channel name", () => {
  expect(through(100_000).encode("é".repeat(64))).toHaveLength(24);
});
