import { expect, test, vi } from "vitest";
import { Reads } from "../src/reading/reads.js";
import { Model } from "./model/model.js";

const BOUNDS = [
  false,
  true,
  0n,
  1n,
  0,
  {},
  [],
  { getTime: 1 },
  { seq: 0, epoch: 0, ends: false },
  { seq: 0, epoch: 0, ends: 0 },
];

test.each(BOUNDS.map((bound) => ({ bound })))("a history after $bound is invalid", ({ bound }) =>
  Model.play({}, async (model) => {
    const client = await model.client("ada");
    await expect(client.history("club", { after: bound as never })).rejects.toMatchObject({ code: "invalid" });
  }),
);

test.each([false, true, 0n, {}])("a history before %s is invalid", (bound) =>
  Model.play({}, async (model) => {
    const client = await model.client("ada");
    await expect(client.history("club", { before: bound as never })).rejects.toMatchObject({ code: "invalid" });
  }),
);

test("null is no bound", () =>
  Model.play({}, async (model) => {
    model.post("club", "hello");
    const page = await (await model.client("ada")).history("club", { after: null as never, before: null as never });
    expect(page.messages).toHaveLength(1);
  }));

test("a subscription from a cursor whose ends are false is invalid", () =>
  Model.play({}, async (model) => {
    const client = await model.client("ada");
    const after = { seq: 0, epoch: 1, ends: false as never };
    const subscribe = async () => client.subscribe("club", () => {}, { after }).ready;
    await expect(subscribe()).rejects.toMatchObject({ code: "invalid" });
  }));

test("a read that cannot be encoded rejects its own call, and no other", () =>
  Model.play({}, async (model) => {
    const client = await model.client("ada");
    const start = vi.spyOn(Reads.prototype, "start").mockImplementationOnce(() => {
      throw new Error("cannot encode");
    });
    const [first, second] = await Promise.allSettled([client.history("club"), client.history("club")]);
    start.mockRestore();
    expect([first, second]).toMatchObject([{ reason: { code: "invalid" } }, { status: "fulfilled" }]);
  }));
