import { expect, test } from "vitest";
import { Link, type LinkOwner, type SocketClass } from "../src/connection/link.js";
import type { Identity } from "../src/protocol/identity.js";

test.each([
  ["getaddrinfo", false],
  ["connect", false],
  ["read", true],
  [undefined, true],
])("a dial that fails in %s counts as hung up on: %s", (syscall, hungUp) => {
  const socket = Object.assign(new EventTarget(), { close() {} });
  const Socket = new Proxy(EventTarget, { construct: () => socket }) as unknown as SocketClass;
  const link = new Link(Socket, { name: "b", url: "wss://b" }, {} as Identity, { closed() {} } as unknown as LinkOwner);
  socket.dispatchEvent(Object.assign(new Event("error"), { error: syscall && { syscall } }));
  socket.dispatchEvent(new Event("close"));
  expect(link.hungUp).toBe(hungUp);
});
