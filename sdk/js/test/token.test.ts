import { fromBinary } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { TokenSchema } from "../src/gen/wire_pb.js";
import { Identity } from "../src/protocol/identity.js";
import { decrypt, show } from "../src/protocol/token.js";
import { utf8 } from "../src/util/bytes.js";

test("a token that the Go bridge has made gives the keyed hash that it expects", async () => {
  const made =
    "0a2e0dbc276a3b1080d88aecb1341a20a8348d0bb9f04ed247322a7e9c38e564a72f8cc340f1774be6b72641e255c7eb12270dbc276a3b1220" +
    "051ac98c2baa1612bceb7b60651eb68ae41e6c404b56d2bd0a7270bcf0be5a2912270ddde3888a1220402f73c55f35fcee664f17c3c762f9d0" +
    "5d50c988e0b03960bc08c360743eb41512270d0e77398112209fdfdb70aeb6d5c2208fd92aaa557887ae3ef84e7abaa3c475e4b6cabff1bdea";
  const from = (seed: number) => Identity.fromSeed(new Uint8Array(32).fill(seed));
  const [device, maker, bridge] = await Promise.all([from(7), from(0), from(1)]);
  const token = decrypt(fromBinary(TokenSchema, Buffer.from(made, "hex")), device.agree(maker.key));
  const mac = Buffer.from(show(token, bridge.key.bytes, utf8("nonce"))?.mac ?? []).toString("hex");
  expect(mac).toBe("7f841f5b244994efe5680eff9bce1bd7738e1f468e853e6fe95dd14234f9606f");
});
