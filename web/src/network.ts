import type { Status } from "@shardline/client";
import { count, find, svg } from "./dom.js";

const POLL_MS = 1000;
const SAMPLES = 60;
const ROW = 62;
const WIDTH = 320;
const BOX = { height: 44, width: 96 };
const COLUMN = { you: 16, bridge: 62, shard: WIDTH - BOX.width - 1 };

/** What the page uses of a bridge's or a gateway's /status. */
interface Report {
  name: string;
  /** Only a gateway has them. */
  partners?: string[];
  shards?: { shard: number; leader?: string; members: number }[] | null;
  counters: { saved: number; pushed: number };
}

interface Bridge {
  /** The last one that it gave. */
  report: Report;
  up: boolean;
  savedRate: number;
  pushedRate: number;
}

function curve(kind: string, [x1, y1]: [number, number], [x2, y2]: [number, number]): SVGElement {
  const middle = (x1 + x2) / 2;
  return svg("path", { class: `edge ${kind}`, d: `M${x1} ${y1}C${middle} ${y1} ${middle} ${y2} ${x2} ${y2}` });
}

function box(kind: string, x: number, y: number, title: string, detail: string): SVGElement {
  return svg(
    "g",
    { class: kind, transform: `translate(${x} ${y - BOX.height / 2})` },
    svg("rect", { ...BOX, rx: 10 }),
    svg("text", { class: "name", x: 11, y: 19 }, title),
    svg("text", { class: "detail", x: 11, y: 34 }, detail),
  );
}

const rate = (perSecond: number) => Math.round(perSecond).toLocaleString("en");

/** The picture of the bridges, their seats in the shards, and this page's two links. */
export class NetworkView {
  private bridges: Bridge[] = [];
  private readonly savedRates: number[] = new Array(SAMPLES).fill(0);
  private polledAt = 0;
  /** The page's own server is out of reach, which says nothing of the bridges. */
  private blind = false;

  constructor(private readonly status: () => Status) {}

  async poll(): Promise<void> {
    const answer: (Report | null)[] | undefined = await fetch("bridges")
      .then((response) => response.json())
      .catch(() => undefined);
    const reports = answer ?? this.bridges.map(() => null);
    this.blind = !answer;
    find("#blind").hidden = !this.blind;
    const seconds = (performance.now() - this.polledAt) / 1000;
    this.polledAt = performance.now();
    this.bridges = reports.map((report, i) => {
      const before = this.bridges[i];
      const growth = (counter: keyof Report["counters"]) =>
        report && before?.up ? Math.max(report.counters[counter] - before.report.counters[counter], 0) / seconds : 0;
      const unseen = { name: "a bridge", shards: [], counters: { saved: 0, pushed: 0 } };
      return {
        report: report ?? before?.report ?? unseen,
        up: !!report,
        savedRate: growth("saved"),
        pushedRate: growth("pushed"),
      };
    });
    this.drawRates();
    this.draw();
    setTimeout(() => this.poll(), POLL_MS);
  }

  draw(): void {
    const { bridges } = this;
    const { shard: ownShard, bridge: primary, standby } = this.status();
    const seats = bridges.flatMap((bridge, row) =>
      (bridge.report.shards ?? []).map((seat) => ({ ...seat, bridge, row })),
    );
    const shards = [...new Set(seats.map(({ shard }) => shard))].sort((a, b) => a - b);
    const height = ROW * Math.max(bridges.length, shards.length, 1);
    const bridgeY = (row: number) => ((row + 0.5) * height) / bridges.length;
    const shardY = (shard: number) => ((shards.indexOf(shard) + 0.5) * height) / shards.length;
    const leads = ({ bridge, leader }: (typeof seats)[number]) => bridge.up && leader === bridge.report.name;

    const [failed, noBridge, noLeader] = this.blind ? ["unknown", "no news", "no news"] : ["down", "down", "no leader"];

    const edges = seats.map((seat) => {
      const kind = leads(seat) ? "leads" : seat.bridge.up || this.blind ? "seat" : "lost";
      return curve(kind, [COLUMN.bridge + BOX.width, bridgeY(seat.row)], [COLUMN.shard, shardY(seat.shard)]);
    });
    const bridgeBoxes = bridges.flatMap(({ report: { name }, up, savedRate }, row) => {
      const link = name === primary ? "primary" : name === standby ? "standby" : undefined;
      const edge = link && curve(link, [COLUMN.you, height / 2], [COLUMN.bridge, bridgeY(row)]);
      edge?.setAttribute("data-bridge", name);
      return [
        ...(edge ? [edge] : []),
        box(
          up ? "bridge" : `bridge ${failed}`,
          COLUMN.bridge,
          bridgeY(row),
          // A gateway's name ends with its id.
          name.replace(/#.*/, ""),
          up ? `${rate(savedRate)} saved/s` : noBridge,
        ),
      ];
    });
    const shardBoxes = shards.map((shard) => {
      const seated = seats.filter((seat) => seat.shard === shard && seat.bridge.up);
      const peers = seated.reduce((sum, { members }) => sum + members, 0);
      const led = seated.some(leads);
      const kind = `shard ${led ? "" : failed} ${shard === ownShard ? "own" : ""}`;
      return box(kind, COLUMN.shard, shardY(shard), `shard ${shard}`, led ? count(peers, "peer") : noLeader);
    });
    const place = { class: "you", transform: `translate(${COLUMN.you} ${height / 2})` };
    const you = svg("g", place, svg("circle", { r: 15 }), svg("text", { y: 4 }, "you"));
    const picture = find("#picture");
    picture.setAttribute("viewBox", `0 0 ${WIDTH} ${height}`);
    picture.replaceChildren(...edges, ...bridgeBoxes, ...shardBoxes, you);
  }

  private drawRates(): void {
    const { bridges, savedRates } = this;
    const total = (of: "savedRate" | "pushedRate") => bridges.reduce((sum, bridge) => sum + bridge[of], 0);
    savedRates.shift();
    savedRates.push(total("savedRate"));
    const show = (figure: string, text: string) => find(figure).replaceChildren(this.blind ? "?" : text);
    show("#saved-rate", rate(total("savedRate")));
    show("#pushed-rate", rate(total("pushedRate")));
    const seated = bridges.filter(({ report }) => !report.partners);
    show("#bridges-up", `${seated.filter(({ up }) => up).length}/${seated.length}`);
    const top = Math.max(...savedRates, 5);
    const points = savedRates
      .map((sample, i) => `${(i * WIDTH) / (SAMPLES - 1)},${42 - (sample / top) * 38}`)
      .join(" ");
    find("#rates").replaceChildren(
      svg("polygon", { points: `0,44 ${points} ${WIDTH},44` }),
      svg("polyline", { points }),
    );
  }
}
