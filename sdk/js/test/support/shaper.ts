import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";

/** A packet's payload is this much of what it takes on the wire. */
const GOODPUT = 1448 / 1500;
const SEGMENT_BYTES = 8 << 10;

interface Parcel {
  due: number;
  deliver(): void;
}

/** One direction of the link, which all connections share. */
class Wire {
  carried = 0;
  private freeAt = 0;
  private readonly parcels: Parcel[] = [];

  constructor(
    private readonly bytesPerMs: number,
    private readonly delayMs: number,
  ) {}

  carry(bytes: number, notBefore: number, deliver: () => void): void {
    this.carried += bytes;
    this.freeAt = Math.max(this.freeAt, performance.now()) + bytes / this.bytesPerMs;
    const due = Math.max(this.freeAt, notBefore) + this.delayMs;
    this.parcels.splice(this.parcels.findLastIndex((parcel) => parcel.due <= due) + 1, 0, { due, deliver });
  }

  tick(): void {
    while ((this.parcels[0]?.due ?? Infinity) <= performance.now()) this.parcels.shift()?.deliver();
  }
}

/**
 * A phone's link, as proxies on loopback: a shared rate, a delay, and round trips to connect.
 * It has no loss and no slow start.
 */
export class Shaper {
  /** The URL to dial for each real one. */
  readonly routes: Record<string, string> = {};
  /** The payload that the link can carry each way. */
  readonly bytesPerSecond: number;
  private readonly up: Wire;
  private readonly down: Wire;
  private readonly servers: Server[] = [];
  private readonly timer: NodeJS.Timeout;

  constructor(
    megabits: number,
    private readonly rttMs: number,
    private readonly roundTripsToConnect = 1,
  ) {
    this.bytesPerSecond = (megabits * 1e6 * GOODPUT) / 8;
    this.up = new Wire(this.bytesPerSecond / 1000, rttMs / 2);
    this.down = new Wire(this.bytesPerSecond / 1000, rttMs / 2);
    this.timer = setInterval(() => {
      this.up.tick();
      this.down.tick();
    }, 1);
  }

  get bytesDown(): number {
    return this.down.carried;
  }

  async cover(urls: string[]): Promise<this> {
    for (const url of urls) {
      const server = createServer({ noDelay: true }, (near) => {
        const far = connect({ host: "127.0.0.1", port: Number(new URL(url).port), noDelay: true });
        this.pipe(near, far, this.up, performance.now() + this.roundTripsToConnect * this.rttMs);
        this.pipe(far, near, this.down, 0);
      });
      await once(server.listen(0, "127.0.0.1"), "listening");
      this.servers.push(server);
      this.routes[url] = `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
    }
    return this;
  }

  close(): void {
    clearInterval(this.timer);
    for (const server of this.servers) server.close();
  }

  private pipe(from: Socket, to: Socket, wire: Wire, notBefore: number): void {
    from.unref();
    from.on("data", (chunk) => {
      for (let offset = 0; offset < chunk.length; offset += SEGMENT_BYTES) {
        const segment = chunk.subarray(offset, offset + SEGMENT_BYTES);
        wire.carry(segment.length, notBefore, () => to.write(segment));
      }
    });
    from.on("close", () => wire.carry(0, notBefore, () => to.end()));
    from.on("error", () => {});
  }
}
