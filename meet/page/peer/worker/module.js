// Loads a WebAssembly module, carries bytes in and out, and runs its timer. An exports.cpp is the other side.

/**
 * Numbers become the C++ function's parameters. Text and bytes are left where it looks for them.
 * @typedef {number | string | Uint8Array} Argument
 */

const encoder = new TextEncoder();
const decoder = new TextDecoder();
const NOT_SUPPORTED = 58;

export class Module {
  /** @type {Record<string, (...numbers: number[]) => number>} */
  #functions = {};
  #memory = new WebAssembly.Memory({ initial: 0 });
  #timer = 0;
  #timerDue = Infinity;
  #crashed = false;
  #onCrash;

  /** @param {() => void} onCrash The module takes no more input after that. */
  constructor(onCrash) {
    this.#onCrash = onCrash;
  }

  /**
   * @param {URL | Response} from
   * @param {WebAssembly.ModuleImports} page What the module may call.
   */
  async load(from, page) {
    // Of WASI, the C library really uses only randomness, and stderr for a broken invariant.
    /** @type {Record<string | symbol, Function>} */
    const system = {
      random_get: (/** @type {number} */ at, /** @type {number} */ size) => {
        crypto.getRandomValues(this.view(at, size));
        return 0;
      },
      environ_sizes_get: (/** @type {number[]} */ ...places) => {
        for (const at of places) this.view(at, 4).fill(0);
        return 0;
      },
      environ_get: () => 0,
      fd_write: this.#log.bind(this),
    };
    const wasi = new Proxy(system, { get: (known, name) => known[name] ?? (() => NOT_SUPPORTED) });
    const response = from instanceof URL ? fetch(from) : from;
    const { instance } = await WebAssembly.instantiateStreaming(response, { page, wasi_snapshot_preview1: wasi });
    this.#memory = /** @type {WebAssembly.Memory} */ (instance.exports.memory);
    this.#functions = /** @type {any} */ (instance.exports);
    this.#functions._initialize();
  }

  /** @type {(name: string, ...values: Argument[]) => void} */
  input = (name, ...values) => {
    if (this.#crashed) return;
    try {
      this.#wakeWithin(this.#call(name, values));
    } catch (error) {
      this.#crashed = true;
      console.error(error);
      this.#onCrash();
    }
  };

  /**
   * A timer that is set sooner is left alone, since waking early does no harm.
   * @param {number} ms
   */
  #wakeWithin(ms) {
    const due = performance.now() + ms;
    if (due > this.#timerDue - 1) return;
    clearTimeout(this.#timer);
    this.#timerDue = due;
    this.#timer = setTimeout(() => {
      this.#timerDue = Infinity;
      this.input("timeout");
    }, Math.ceil(ms));
  }

  /**
   * @param {string} name
   * @param {Argument[]} values
   * @returns {number} The milliseconds until the module's next timeout.
   */
  #call(name, values) {
    const numbers = [];
    for (const value of values) {
      if (typeof value === "number") {
        numbers.push(value);
        continue;
      }
      const bytes = typeof value === "string" ? encoder.encode(value) : value;
      this.view(this.#functions.argument(bytes.length), bytes.length).set(bytes);
    }
    this.#functions[name](...numbers);
    return this.#functions.finish();
  }

  /**
   * Valid until the module runs on.
   * @param {number} at
   * @param {number} size
   */
  view(at, size) {
    return new Uint8Array(this.#memory.buffer, at >>> 0, size);
  }

  /**
   * @param {number} at
   * @param {number} size
   */
  text(at, size) {
    return decoder.decode(this.view(at, size));
  }

  /** @param {number[]} call The file, its list of pieces, their count, and where the total goes. */
  #log(...[, list, count, total]) {
    const pieces = new Uint32Array(this.#memory.buffer, list, 2 * count);
    let text = "";
    let size = 0;
    for (let index = 0; index < pieces.length; index += 2) {
      text += this.text(pieces[index], pieces[index + 1]);
      size += pieces[index + 1];
    }
    console.error(text);
    new Uint32Array(this.#memory.buffer, total, 1)[0] = size;
    return 0;
  }
}
