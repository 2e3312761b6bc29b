import { create } from "@bufbuild/protobuf";
import { beforeAll, expect, test } from "vitest";
import { QuerySchema, SpanSchema } from "../src/gen/wire_pb.js";
import { loadSha256 } from "../src/protocol/sha256.js";
import { Gathering } from "../src/reading/gathering.js";
import { Log } from "./model/log.js";

beforeAll(loadSha256);

test("a read that resumes across a rollback starts over, and has no message from beyond its head", () => {
  let time = 0;
  const log = new Log("club", () => ({ shard: 0, epoch: 0, time: ++time }));
  const save = (key: string) => log.save({ key, salt: new Uint8Array(16), payload: new Uint8Array() });
  const gathering = new Gathering({ channel: "club" });
  const read = (most = Infinity) => {
    const span = create(SpanSchema, log.span(create(QuerySchema, gathering.query())));
    const after = Number(span.after?.seq);
    gathering.takeSpan(span);
    gathering.add(log.since(after, Math.min(Number(span.through), after + most)));
  };
  for (const key of ["kept", "lost"]) save(key);
  read(1);
  log.cut(1);
  save("new");
  read();
  expect(gathering.complete).toBe(false);
  read();
  const page = gathering.page();
  expect([page?.messages.map(({ key }) => key), page?.head.id]).toEqual([["kept", "new"], page?.messages[1]?.id]);
});
