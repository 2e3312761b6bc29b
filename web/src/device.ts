import { Client, IndexedDbStorage, type Options, ShardlineError } from "@shardline/client";
import { find } from "./dom.js";

export const isDamage = (problem: unknown) => problem instanceof ShardlineError && problem.code === "damaged";

/** After damage it warns the user, and goes on with what is left of the storage, or else with an empty one. */
export function openClient(device: string, options: Omit<Options, "storage">): Promise<Client> {
  const open = async () => Client.open({ ...options, storage: await IndexedDbStorage.open(device) });
  const recover = (retry: () => Promise<Client>) => (error: unknown) => {
    if (!isDamage(error)) throw error;
    find("#lost").hidden = false;
    return retry();
  };
  return open()
    .catch(recover(open))
    .catch(recover(() => IndexedDbStorage.delete(device).then(open)));
}
