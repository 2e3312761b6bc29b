import { expect, test } from "vitest";
import { Asker, StateRequests } from "../src/state/requests.js";

function link() {
  const reads: unknown[] = [];
  const send = (frame: { case: string }) => frame.case === "read" && reads.push(frame);
  return {
    reads,
    send,
    welcomed: true,
    rttMs: 0,
    excusedUntil: () => 0,
    download: { waitFrom: (at: number) => ({ at }) },
  };
}

test.each([
  ["standby", 1],
  ["primary", 0],
] as const)("a follower whose %s holds its request for 3 s asks the primary %i more times", (holder, asked) => {
  const links = { primary: link(), standby: link() };
  const [requests, asker] = [new StateRequests(), new Asker({ attempt: () => {} } as never, Infinity)];
  Object.assign(asker, { tryStandby: holder === "standby", settled: links[holder] });
  void requests.ask(asker, { after: new Uint8Array(16) } as never);
  const began = performance.now() + 60_000;
  requests.tick(began, links as never, true);
  expect(links[holder].reads.splice(0)).toMatchObject([{ value: { state: { wait: true } } }]);
  for (let ms = 100; ms <= 3000; ms += 100) requests.tick(began + ms, links as never, true);
  expect(links.primary.reads).toHaveLength(asked);
});
