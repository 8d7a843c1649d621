// Runs a test program: node run.mjs PROGRAM ARGUMENT...
// These are the few WASI calls that the tests make. With Node.js 20's own node:wasi, about one
// program in ten crashed as it ended.
import { Buffer } from "node:buffer";
import { randomFillSync } from "node:crypto";
import { readFileSync } from "node:fs";
import process from "node:process";

const BAD_FILE = 8;
const words = process.argv.slice(2);
const variables = Object.entries(process.env).map((pair) => pair.join("="));
const bytes = (at, size) => Buffer.from(instance.exports.memory.buffer, at, size);

// Gives the two calls by which a program fetches a list of strings.
function list(name, strings) {
  const texts = strings.map((text) => Buffer.from(`${text}\0`));
  return {
    [`${name}_sizes_get`](count, size) {
      bytes(count).writeUInt32LE(texts.length);
      bytes(size).writeUInt32LE(Buffer.concat(texts).length);
    },
    [`${name}_get`](pointers, at) {
      texts.forEach((text, index) => {
        bytes(pointers).writeUInt32LE(at, 4 * index);
        at += text.copy(bytes(at));
      });
    },
  };
}

class Exit extends Error {}

// A call that returns nothing has succeeded.
const calls = {
  ...list("args", words),
  ...list("environ", variables),
  clock_time_get: (_clock, _precision, at) => void bytes(at).writeBigUInt64LE(BigInt(Date.now()) * 1_000_000n),
  random_get: (at, size) => void randomFillSync(bytes(at, size)),
  fd_write(_file, pieces, count, written) {
    const number = (index) => bytes(pieces).readUInt32LE(4 * index);
    const text = Buffer.concat(Array.from({ length: count }, (_, piece) => bytes(number(2 * piece), number(2 * piece + 1))));
    process.stdout.write(text);
    bytes(written).writeUInt32LE(text.length);
  },
  proc_exit(code) {
    process.exitCode = code;
    throw new Exit();
  },
};
const wasi = new Proxy(calls, { get: (known, name) => known[name] ?? (() => BAD_FILE) });
const { instance } = await WebAssembly.instantiate(readFileSync(words[0]), { wasi_snapshot_preview1: wasi });
try {
  instance.exports._start();
} catch (error) {
  if (!(error instanceof Exit)) throw error;
}
