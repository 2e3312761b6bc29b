import type { Span } from "../gen/wire_pb.js";
import { type Cursor, toCursor } from "../protocol/cursor.js";
import { seqAt } from "../protocol/id.js";
import { view } from "../util/bytes.js";
import { Footprints } from "./footprints.js";

/** How far a user has read a channel. Any head serves as one. */
export interface Marker extends Cursor {
  /** The channel's posts up to there. */
  readonly posts: number;
}

const START: Marker = { seq: 0, epoch: 0, posts: 0 };

const samePlace = (a: Cursor, b: Cursor) => a.seq === b.seq && a.epoch === b.epoch && a.time === b.time;

/** Whether nothing in two places shows that the second does not descend from the first. */
const mayLead = (from: Cursor, to: Cursor) =>
  from.seq === 0 ||
  samePlace(from, to) ||
  (from.epoch === to.epoch && from.seq < to.seq && (from.time ?? 0) <= (to.time ?? 0));

/** Whether a head can neither be a place nor follow it. */
const isBehind = (head: Cursor, place: Cursor) =>
  head.seq < place.seq ||
  head.epoch < place.epoch ||
  (head.epoch === place.epoch && head.seq > place.seq && (head.time ?? 0) < (place.time ?? 0));

/**
 * The last place that a lost one shares with the home. If the home has not counted its posts, they are counted back
 * from the lost place and from the home's head. Either count is too low by the deletions on its way,
 * so the higher is the better.
 */
function survivorOf(lost: Marker, span: Span): Marker {
  const at = toCursor(span.resetTo);
  if (at.seq === 0) return START;
  const fromHead = Number(span.posts) - (seqAt(view(span.headId), 0) - at.seq);
  return { ...at, posts: Math.max(lost.posts - (lost.seq - at.seq), fromHead, Number(span.resetPosts ?? 0)) };
}

/**
 * What a reader has of a channel. A head that may not continue from that is held back until the home has said
 * whether a force or a rollback has lost any of it, since the reader would count its unread posts from there.
 */
export class Trail {
  /** The last head that the reader was told, or may be told. */
  private base = START;
  /** The last place that has survived, until the reader is told. */
  private reset?: Marker;
  /** The reset is for a head that the reader was told. */
  private headIsLost = false;
  /** It has moved up to a marker. */
  private resetIsMarker = false;
  private hasHead = false;
  private marker = START;
  /** It outlasts the marker's check, so that the same one is not checked again. */
  private marked = START;
  /** Some of the heads since the last reset. They vouch for a marker only if that was one of them. */
  private told = new Footprints();
  private markedWasTold = false;
  /** The time of the last head whose forerunner lay in a gap of the home's. */
  private lostBefore = 0;
  /** The marker is not known to be on the home's chain. Its time proves nothing, since clocks can go back. */
  private markerIsOld = false;
  /**
   * The reader gave a new marker while the home was confirming the last. One head may then pass,
   * or a reader who marks each post of a busy channel would get none.
   */
  private outrun = false;

  mark(marker: Marker, isConfirmed: boolean): void {
    if (samePlace(marker, this.marked) && marker.posts === this.marked.posts) return;
    [this.marker, this.marked] = [marker, marker];
    this.markerIsOld = !isConfirmed && !(this.hasHead && samePlace(marker, this.base));
    this.markedWasTold = this.told.has(marker);
    this.followMarker();
  }

  /** Comes before a head that follows a change of the home's term, which may have been a rollback. */
  passGap(last: Cursor, head: Cursor, lastIsLost: boolean): void {
    // The bridge speaks only of the last head that it sent, and a slow reader may still have a lost one from before that.
    const lost = lastIsLost || !mayLead(this.base, last);
    this.markerIsOld ||= lost || last.seq < this.marker.seq;
    if (lost) this.lostBefore = head.time ?? 0;
  }

  /** Another device or tab may yet hand the reader the lost marker again. */
  takeReset(): Marker | undefined {
    const { reset } = this;
    if (!reset) return undefined;
    [this.reset, this.marked, this.headIsLost, this.resetIsMarker] = [undefined, START, false, false];
    [this.told, this.markedWasTold] = [new Footprints(), false];
    return reset;
  }

  /** The reader has been told a head. */
  advance(head: Marker): void {
    [this.base, this.markerIsOld, this.outrun] = [head, !this.markerFits(head), false];
    this.hasHead = true;
    this.told.note(head);
  }

  /** The places that are known to lead to one, for a query of the channel. */
  leadingTo(place: Marker, channel: string): Uint8Array | undefined {
    return this.wasTold(place) ? this.told.encode(channel) : undefined;
  }

  private wasTold(place: Marker): boolean {
    return this.told.has(place) || (this.markedWasTold && samePlace(place, this.marked));
  }

  /** A place that may not be on a head's chain. */
  doubt(head: Marker): Marker | undefined {
    if (this.doubtsBase(head)) return this.base;
    const wouldBeReset = this.marker.seq > (this.reset?.seq ?? Infinity);
    return wouldBeReset || !this.markerFits(head) ? this.marker : undefined;
  }

  holdsBack(head: Marker): boolean {
    return this.doubt(head) !== undefined && (!this.outrun || this.reset !== undefined || this.doubtsBase(head));
  }

  /** If the home has the reader's last head, a head behind that is its bridge's mistake, and stays held back. */
  isSettledBy(place: Marker, head: Marker, span: Span): boolean {
    return span.resetTo !== undefined || !samePlace(this.base, place) || !isBehind(head, place);
  }

  /** Takes the span after a place that a head has put in doubt. */
  settle(place: Marker, head: Marker, span: Span): void {
    const [isBase, isMarker] = [samePlace(this.base, place), samePlace(this.marker, place)];
    // A marker is forgotten after its check, unless it is ahead of the head.
    // So the head stands in for it, even if the reader is too slow to be told it.
    if (isBase || !this.doubtsBase(head)) this.base = head;
    if (isMarker) this.markerIsOld = false;
    if (isMarker && (span.resetTo || samePlace(head, place) || !mayLead(head, place))) this.marker = START;
    this.outrun = !isBase && !isMarker && !span.resetTo;
    if (!span.resetTo) {
      if ((isMarker || this.outrun) && this.reset && place.seq > this.reset.seq) this.spareMarker(place);
      return;
    }
    this.headIsLost ||= isBase && this.hasHead;
    const survivor = survivorOf(place, span);
    if (survivor.seq > (this.reset?.seq ?? Infinity)) return;
    [this.reset, this.resetIsMarker] = [survivor, false];
    // The marker is checked before the reset is told. The reader may have read on past the loss,
    // or the reset may go further back than the loss.
    const { marked } = this;
    const isCoarse = this.wasTold(place) || survivor.seq === 0 || survivor.epoch < marked.epoch;
    const overshoots = isCoarse && marked.seq > survivor.seq && !samePlace(marked, place);
    if (overshoots || marked.epoch > place.epoch || (marked.time ?? 0) > (place.time ?? 0)) this.marker = marked;
  }

  /** No reset may set back a marker that has survived. Only a reader with a lost head still needs one. */
  private spareMarker(marker: Marker): void {
    [this.reset, this.resetIsMarker] = [this.headIsLost ? marker : undefined, this.headIsLost];
    this.followMarker();
  }

  /** It needs no check, or a reader who marks each post of a busy channel would never be told. */
  private followMarker(): void {
    if (this.reset && this.resetIsMarker && mayLead(this.reset, this.marked)) this.reset = this.marked;
  }

  private doubtsBase(head: Marker): boolean {
    const mayBeLost = (this.base.time ?? Infinity) < this.lostBefore && this.lostBefore <= (head.time ?? 0);
    return mayBeLost || !mayLead(this.base, head);
  }

  private markerFits(head: Marker): boolean {
    const { marker } = this;
    if (marker.seq === 0 || samePlace(marker, head)) return true;
    return !this.markerIsOld && (mayLead(marker, head) || mayLead(head, marker));
  }
}
