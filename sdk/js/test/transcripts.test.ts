import { readdirSync, readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { Code } from "../src/gen/wire_pb.js";
import { Sending } from "./support/sending.js";

const FOLDER = new URL("../../../internal/peer/outbox/testdata/", import.meta.url);
const STEP_MS = 10;

function follow(s: Sending, [command = "", ...words]: string[]): void {
  const [first = 0, second = 0, third = 0] = words.map(Number);
  const attempt = () => BigInt(first);
  if (command === "post" || command === "write") {
    for (const key of words.slice(2)) s.post(words[0] ?? "", key, second, false, command === "write");
  } else if (command === "wait") {
    for (const end = s.now + first; s.now < end; s.tick()) s.now += STEP_MS;
  } else if (command === "saved" || command === "held") {
    const timeMs = BigInt(third && s.offsetMs + third);
    s.ack({ attempt: attempt(), term: 1n, held: command === "held", window: second, timeMs });
  } else if (command === "overdue") {
    const problem = { code: Code.EXPIRED, retryMs: 1000 };
    s.ack({ attempt: attempt(), window: 1, timeMs: BigInt(s.offsetMs + second), problem });
  } else if (command === "reused") {
    const problem = { code: Code.KEY_REUSED, keyLasts: third === 1 };
    s.ack({ attempt: attempt(), term: 1n, timeMs: BigInt(s.offsetMs + second), problem });
  } else if (command === "links") {
    s.links = [first || undefined, second || undefined];
  } else if (command === "rtt") {
    s.rttMs = first;
  } else if (command === "epoch") {
    s.force(first);
  } else {
    const code = Code[command as keyof typeof Code];
    const term = code === Code.UNKNOWN || code === Code.UNAVAILABLE ? 0n : 1n;
    s.ack({ attempt: attempt(), term, problem: { code, retryMs: second } });
  }
  s.tick();
}

test.each(readdirSync(FOLDER).filter((name) => name.endsWith(".txt")))(
  "the Go outbox's %s goes the same way",
  (name) => {
    const lines: string[] = [];
    const say = (text: string) => void lines.push(`  ${s.now} ${text}`);
    const due = (dueMs: bigint) => {
      if (!name.startsWith("due")) return "";
      return dueMs ? `, due at ${Number(dueMs) - s.offsetMs}` : ", never due";
    };
    const s: Sending = new Sending({
      attempt: ({ key }, { attempt, behind, inDoubt, patient, dueMs }, link) =>
        say(
          `attempt ${attempt} on link ${link}: ${key}${behind && behind.key !== key ? `, behind ${behind.key}` : ""}${inDoubt ? ", in doubt" : ""}${patient ? ", patient" : ""}${due(dueMs)}`,
        ),
      saved: ({ key }) => say(`saved ${key}`),
      waiting: ({ key }) => say(`refused ${key}`),
      failed: ({ key }, _, maybeSaved) => say(`${maybeSaved ? "unknown" : "failed"} ${key}`),
    });
    const transcript = readFileSync(new URL(name, FOLDER), "utf8");
    for (const line of transcript.split("\n").filter((line) => !line.startsWith(" "))) {
      lines.push(line);
      if (line !== "" && !line.startsWith("#")) follow(s, line.split(" "));
    }
    expect(lines.join("\n")).toBe(transcript);
  },
);
