import { expect, test } from "vitest";
import { Model } from "./model/model.js";

test("a message bounds another channel's history as its ID does", () =>
  Model.play({}, async (model) => {
    const client = await model.client("ada");
    for (const channel of ["b", "b", "a", "b", "a"]) {
      model.post(channel, "hello");
      await client.history(channel);
    }
    const [after] = (await client.history("a")).messages;
    if (!after) throw new Error("the channel is empty");
    const byId = await client.history(["a", "b"], { after: after.id });
    expect(byId.map(({ messages }) => messages.map(({ seq }) => seq))).toEqual([[2], [3]]);
    expect(await client.history(["a", "b"], { after })).toEqual(byId);
    expect(await client.history("b", { after })).toEqual(byId[1]);
    const receipt = { id: after.id, seq: after.seq, epoch: after.epoch, time: after.time };
    expect(await client.history(["a", "b"], { after: receipt })).toEqual(byId);
  }));

test("a place in one channel is refused for others", () =>
  Model.play({}, async (model) => {
    model.post("a", "hello");
    const client = await model.client("ada");
    const [after] = (await client.history("a")).messages;
    const [place, invalid] = [{ seq: 1, epoch: 0, time: after?.time }, { code: "invalid" }];
    await expect(client.history(["a", "b"], { after: place })).rejects.toMatchObject(invalid);
    await expect(client.history(["a", "b"], { before: place })).rejects.toMatchObject(invalid);
    const subscribe = async () => client.subscribe("b", () => {}, { after }).ready;
    await expect(subscribe()).rejects.toMatchObject(invalid);
    expect(await client.history(["a", "b"], { after: { seq: 0, epoch: 0 } })).toHaveLength(2);
  }));

test("a receipt bounds another channel's history as its ID does", () =>
  Model.play({}, async (model) => {
    const client = await model.client("ada");
    model.post("b", "before");
    await client.history("b");
    const after = await (await client.send("a", "hello")).saved;
    model.post("b", "after");
    expect(await client.history("b", { after })).toEqual(await client.history("b", { after: after.id }));
    expect(() => client.subscribe("b", () => {}, { after })).toThrow("same channel");
  }));
