/** One user's way to the backend. */
export class Account {
  constructor(
    private readonly backend: string,
    readonly user: string,
    private readonly password: string,
  ) {}

  async call(path: string, fields: Record<string, string>): Promise<string> {
    const headers = { Authorization: `Basic ${btoa(`${this.user}:${this.password}`)}` };
    const answer = await fetch(this.backend + path, { method: "POST", headers, body: new URLSearchParams(fields) });
    if (!answer.ok) throw new Error(`${path} answered ${answer.status}`, { cause: await answer.text() });
    return answer.text();
  }

  async clientOptions() {
    const config: { network: string; bridges: string[] } = await (await fetch(`${this.backend}/config`)).json();
    return { ...config, user: this.user, grant: (identity: string) => this.call("/grant", { identity }) };
  }
}
