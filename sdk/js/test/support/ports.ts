import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { createServer } from "node:net";

/**
 * A loopback port for another program to listen on, which stays reserved until this process ends.
 * The range and the UDP marker are those of Go's internal/base/ports.
 */
export async function reservePort(): Promise<number> {
  for (let tries = 1; ; tries++) {
    const port = randomInt(10_100, 32_768);
    const marker = createSocket("udp4").unref();
    try {
      await once(marker.bind(port, "127.0.0.1"), "listening");
      const probe = createServer().listen(port, "127.0.0.1");
      await once(probe, "listening");
      await once(probe.close(), "close");
      return port;
    } catch (error) {
      marker.close();
      if (tries === 1000) throw error;
    }
  }
}
