import { expect, test } from "vitest";
import { Upload } from "../src/connection/upload.js";

const LAST_WORD_AT = 600;

/** A picture has been written, and the bridge has said how fast it comes. */
function crossing(bytesPerSecond: number) {
  const upload = new Upload();
  upload.wrote(128_000);
  upload.pinged(1);
  upload.progressed(bytesPerSecond, LAST_WORD_AT);
  return upload;
}

test("a pause in the words of a slow upload neither ends it nor makes room for a copy", () => {
  const upload = crossing(16_000);
  expect(upload.slowUntil).toBeGreaterThan(LAST_WORD_AT + 3000);
  expect(upload.room(LAST_WORD_AT + 3000)).toBeLessThan(0);
});

test.each([
  { bytesPerSecond: 1_000_000, pauseMs: 1000 },
  { bytesPerSecond: 64_000, pauseMs: 2000 },
  { bytesPerSecond: 100, pauseMs: 5000 },
])("at $bytesPerSecond bytes a second, a silence of $pauseMs ms is a loss", ({ bytesPerSecond, pauseMs }) => {
  expect(crossing(bytesPerSecond).slowUntil).toBe(LAST_WORD_AT + pauseMs);
});

test("an upload that has arrived is not waited for, whatever is written later", () => {
  const upload = crossing(16_000);
  upload.answered(1, 700);
  upload.wrote(128_000);
  upload.pinged(800);
  expect(upload.slowUntil).toBe(LAST_WORD_AT + 1000);
});
