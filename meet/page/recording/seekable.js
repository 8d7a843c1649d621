// Adds a duration and an index to the WebM that a browser has recorded, since players cannot seek without them.
// The sound and picture stay where they are, on the disk.

const ID = {
  segment: 0x18538067, info: 0x1549a966, duration: 0x4489, tracks: 0x1654ae6b, trackNumber: 0xd7, trackType: 0x83,
  cluster: 0x1f43b675, time: 0xe7, simpleBlock: 0xa3, blockGroup: 0xa0, block: 0xa1, reference: 0xfb,
  cues: 0x1c53bb6b, cuePoint: 0xbb, cueTime: 0xb3, cuePositions: 0xb7, cueTrack: 0xf7, cueCluster: 0xf1,
};
const VIDEO = 1;
const LONGEST_HEAD = 12;
const READ_AT_ONCE = 1 << 20;

/** @typedef {{ from: number, to: number, time: number, keyframe?: number }} Cluster `from` and `to` bound its content */

/** @param {Uint8Array} bytes */
const numberIn = (bytes) => bytes.reduce((sum, byte) => sum * 256 + byte, 0);

/** @param {Uint8Array} bytes that begin with an element */
function headOf(bytes) {
  const idEnd = Math.clz32(bytes[0]) - 23;
  const length = idEnd + Math.clz32(bytes[idEnd]) - 23;
  const size = bytes.slice(idEnd, length);
  size[0] &= 0xff >> size.length;
  return { id: numberIn(bytes.subarray(0, idEnd)), length, size: numberIn(size) };
}

/** @param {Uint8Array} bytes */
function childrenOf(bytes) {
  const children = [];
  for (let rest = bytes; rest.length > 0;) {
    const { id, length, size } = headOf(rest);
    children.push({ id, content: rest.subarray(length, length + size) });
    rest = rest.subarray(length + size);
  }
  return children;
}

/** @type {(bytes: Uint8Array, id: number) => Uint8Array} */
const childOf = (bytes, id) => childrenOf(bytes).find((child) => child.id === id)?.content ?? new Uint8Array();

/** @param {number} value Always eight bytes, so that the index's length does not depend on what it says. */
const wide = (value) => Array.from({ length: 8 }, (_, at) => Math.floor(value / 256 ** (7 - at)) % 256);

/** @type {(id: number, size: number) => number[]} */
const head = (id, size) => [...wide(id).filter(Boolean), 1, ...wide(size).slice(1)];

/** @type {(id: number, ...content: Iterable<number>[]) => number[]} */
const element = (id, ...content) => {
  const bytes = content.flatMap((part) => [...part]);
  return head(id, bytes.length).concat(bytes);
};

/**
 * Each whole element. A segment or cluster comes without content, since its length was not known when it was written.
 * @param {Blob} file
 */
async function* elementsOf(file) {
  let start = 0;
  let held = new Uint8Array();
  /** @type {(at: number, count: number) => Promise<Uint8Array>} */
  const read = async (at, count) => {
    if (at + count > start + held.length) held = new Uint8Array(await file.slice((start = at), at + count + READ_AT_ONCE).arrayBuffer());
    return held.subarray(at - start, at - start + count);
  };
  for (let at = 0; at < file.size;) {
    const { id, length, size } = headOf(await read(at, LONGEST_HEAD));
    const end = at + length + (id === ID.segment || id === ID.cluster ? 0 : size);
    if (end > file.size) return; // a tab that crashed leaves half a frame
    yield { id, at, end, content: await read(at + length, end - at - length) };
    at = end;
  }
}

/** @param {Blob} file */
async function survey(file) {
  const found = { segmentAt: 0, info: new Uint8Array(), tracks: new Uint8Array(), videoTrack: 0, duration: 0, clusters: /** @type {Cluster[]} */ ([]) };
  for await (const { id, at, end, content } of elementsOf(file)) {
    const cluster = found.clusters.at(-1);
    if (id === ID.segment) found.segmentAt = at;
    if (id === ID.info) found.info = content.slice();
    if (id === ID.cluster) found.clusters.push({ from: end, to: end, time: 0 });
    if (id === ID.tracks) {
      found.tracks = content.slice();
      const video = childrenOf(content).find((track) => numberIn(childOf(track.content, ID.trackType)) === VIDEO);
      found.videoTrack = video ? numberIn(childOf(video.content, ID.trackNumber)) : 0;
    }
    if (cluster && id === ID.time) cluster.time = numberIn(content);
    if (cluster && (id === ID.simpleBlock || id === ID.blockGroup)) {
      const [track, high, low, flags] = id === ID.simpleBlock ? content : childOf(content, ID.block);
      const time = cluster.time + ((high << 24) >> 16) + low;
      const isKey = id === ID.simpleBlock ? flags & 0x80 : childOf(content, ID.reference).length === 0;
      if (isKey && (track & 0x7f) === found.videoTrack) cluster.keyframe ??= Math.max(time, 0);
      found.duration = Math.max(found.duration, time);
      cluster.to = end;
    }
  }
  return { ...found, clusters: found.clusters.filter(({ from, to }) => to > from) };
}

/**
 * Anything but a WebM with pictures comes back as it is.
 * @param {Blob} file
 */
export async function seekable(file) {
  if (file.type !== "video/webm") return file;
  const { segmentAt, info, tracks, videoTrack, duration, clusters } = await survey(file);
  if (!segmentAt || !clusters.some(({ keyframe }) => keyframe !== undefined)) return file;

  const float = new DataView(new ArrayBuffer(8));
  float.setFloat64(0, duration);
  const kept = childrenOf(info).filter(({ id }) => id !== ID.duration).map(({ id, content }) => element(id, content));
  const opening = element(ID.info, ...kept, element(ID.duration, new Uint8Array(float.buffer))).concat(element(ID.tracks, tracks));
  /** @param {number} end of what comes before the first cluster, from the start of the segment's content */
  const indexed = (end) => {
    const points = [];
    for (const { from, to, keyframe } of clusters) {
      const where = element(ID.cuePositions, element(ID.cueTrack, [videoTrack]), element(ID.cueCluster, wide(end)));
      if (keyframe !== undefined) points.push(element(ID.cuePoint, element(ID.cueTime, wide(keyframe)), where));
      end += LONGEST_HEAD + to - from;
    }
    return { cues: element(ID.cues, points.flat()), end };
  };
  const { cues, end } = indexed(opening.length + indexed(0).cues.length);
  return new Blob([
    file.slice(0, segmentAt), new Uint8Array(head(ID.segment, end).concat(opening, cues)),
    ...clusters.flatMap(({ from, to }) => [new Uint8Array(head(ID.cluster, to - from)), file.slice(from, to)]),
  ], { type: file.type });
}
