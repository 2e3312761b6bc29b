import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { reservePort } from "./ports.js";

const SHIPPED = new URL("../../../../deploy/nginx-gateways.conf", import.meta.url);
const TEMPORARY = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`);

/** nginx with the configuration that operators get, less its TLS. */
export class Balancer {
  private nginx?: ChildProcess;

  private constructor(
    private readonly dir: string,
    private readonly port: number,
  ) {}

  static async start(dir: string, urls: string[]): Promise<Balancer> {
    const balancer = new Balancer(dir, await reservePort());
    await balancer.leadTo(urls);
    balancer.nginx = spawn("nginx", ["-p", dir, "-c", "nginx.conf", "-e", "nginx.log"], { stdio: "ignore" });
    await once(balancer.nginx, "spawn");
    const answers = () => fetch(balancer.url.replace("ws", "http")).then(Boolean, () => false);
    while (!(await answers())) {
      if (balancer.nginx.exitCode !== null) throw new Error(await readFile(join(dir, "nginx.log"), "utf8"));
      await sleep(20);
    }
    return balancer;
  }

  get url(): string {
    return `ws://127.0.0.1:${this.port}`;
  }

  async leadTo(urls: string[]): Promise<void> {
    const site = (await readFile(SHIPPED, "utf8"))
      .replace(/(?:^ +server \S+(.*;\n))+/m, urls.map((url) => `server ${new URL(url).host}$1`).join(""))
      .replace(/^ +(proxy_)?ssl_.*\n/gm, "")
      .replace("443 ssl", `127.0.0.1:${this.port}`)
      .replace("https://", "http://");
    const config = `daemon off; pid nginx.pid; events {} http { access_log off; ${TEMPORARY.join(" ")}\n${site} }`;
    await writeFile(join(this.dir, "nginx.conf"), config);
    this.nginx?.kill("SIGHUP");
  }

  async stop(): Promise<void> {
    if (this.nginx?.kill()) await once(this.nginx, "exit");
  }
}
