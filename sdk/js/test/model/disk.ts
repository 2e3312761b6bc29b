import { MemoryStorage } from "../../src/index.js";
import { type Change, under } from "../../src/storage/storage.js";

/** A storage whose disk can be full, and whose files keep every value until a purge. */
export class Disk extends MemoryStorage {
  full = false;
  private files: Uint8Array[] = [];

  override async write(changes: readonly Change[]): Promise<void> {
    if (this.full) throw new Error("the disk is full");
    for (const change of changes) if ("put" in change) this.files.push(change.value);
    return super.write(changes);
  }

  async purge(): Promise<void> {
    this.files = (await this.last(under(""), Infinity)).map(([, value]) => value);
  }

  holds(text: string): boolean {
    return this.files.some((value) => Buffer.from(value).includes(text));
  }
}
