// A post that `send` has returned is either still there after a restart, or its loss is reported.
import { backend, DATABASE_LOG, harm, start } from "./device.mjs";
import { sleep, up, verdict } from "./lib.mjs";

await verdict(async (control) => {
  const net = await up(`${process.env.WORK}/net`);
  const origin = await backend(net);
  const silent = [];
  const post = (page, from, count, bytes = 1000) => page.evaluate(async ([from, count, bytes]) => {
    for (let i = from; i < from + count; i++) await client.send("club", `post-${i};`.padEnd(bytes, "."));
  }, [from, count, bytes]);
  const cutAt = (mark) => (bytes) => {
    if (!bytes.includes(mark)) throw new Error(`the log lacks ${mark}`);
    return bytes.subarray(0, bytes.lastIndexOf(mark));
  };
  async function scene(name, sent, act) {
    const profile = `${process.env.WORK}/${name}`;
    await act(await start(net, origin, profile, false), profile);
    const { browser, report, outbox } = await start(net, origin, profile, false);
    await browser.close();
    console.log(`${name}: ${sent} posts returned, ${outbox.length} in the outbox, open said: ${report ?? "nothing"}`);
    if (outbox.length < sent && !report) silent.push(name);
  }
  try {
    await scene("all-three-damaged", 5, async ({ page, browser }, profile) => {
      await post(page, 0, 5);
      await sleep(1000);
      await browser.close();
      harm(profile, DATABASE_LOG, cutAt("post-2;"));
      if (!control) harm(profile, /File System.*\d{8}$|Local Storage.*\.(log|ldb)$/, () => "");
    });
    return silent.length > 0 && `posts were lost without a word in: ${silent.join(", ")}`;
  } finally {
    await net.stop();
  }
});
