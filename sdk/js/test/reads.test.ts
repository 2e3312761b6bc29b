import { describe, expect, onTestFinished, test } from "vitest";
import { Model } from "./model/model.js";
import { Network } from "./support/network.js";
import { FAULTS, readThrough } from "./support/one-fault.js";

/** What one bridge's fault may cost a delivery, and so a read. */
const LIMIT_MS = 2500;
const SEEDS = 5;

describe.each(Object.entries(FAULTS))("when a bridge is %s", (_, fault) => {
  test("a read waits no longer than a delivery, in the model", async () => {
    for (let seed = 0; seed < SEEDS; seed++) {
      const outcomes = await Model.play({ seed }, (model) => readThrough(model, fault));
      const wrong = outcomes.filter(({ got, ms }) => got !== 1 || ms > LIMIT_MS);
      expect(wrong, `seed ${seed}`).toEqual([]);
    }
  });

  test.runIf(process.platform === "linux")("real bridges answer every read in time", async () => {
    const network = await Network.start({ shards: 4, bridges: 4 });
    onTestFinished(() => network.stop());
    await network.allowCuts();
    const outcomes = await readThrough(network, fault);
    expect(outcomes.filter(({ got, ms }) => got !== 1 || ms > LIMIT_MS)).toEqual([]);
  });
});
