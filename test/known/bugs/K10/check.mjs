// A post that `send` has returned is either still there after a restart, or its loss is reported.
import { cpSync, rmSync } from "node:fs";
import { backend, DATABASE_LOG, harm, start } from "./device.mjs";
import { up, verdict } from "./lib.mjs";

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
    await scene("two-damaged-and-the-note-goes-back", 5, async ({ page, browser }, profile) => {
      await post(page, 0, 2);
      await browser.close();
      const [notes, earlier] = [`${profile}/Default/Local Storage`, `${profile}-notes`];
      cpSync(notes, earlier, { recursive: true });
      const again = await start(net, origin, profile, false);
      await post(again.page, 2, 3);
      await again.browser.close();
      harm(profile, DATABASE_LOG, cutAt("post-2;"));
      if (control) return;
      harm(profile, /File System.*\d{8}$/, () => "");
      rmSync(notes, { recursive: true });
      cpSync(earlier, notes, { recursive: true });
    });
    return silent.length > 0 && `posts were lost without a word in: ${silent.join(", ")}`;
  } finally {
    await net.stop();
  }
});
