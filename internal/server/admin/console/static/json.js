// JSON without JavaScript's numbers, which round 1234567890123456789 and turn 1.0 into 1.

/** @type {any} TypeScript does not know yet that JSON gives access to the text of numbers. */
const json = JSON;

/** JSON that is shown and sent as it was written. */
export class Verbatim {
  /** @param {string} text valid JSON */
  constructor(text) {
    this.text = text;
  }

  toString() {
    return this.text;
  }

  valueOf() {
    return Number(this.text);
  }

  /** Only a number can be part of a larger value. */
  toJSON() {
    return json.rawJSON(this.text);
  }
}

/**
 * Reads an answer. A number that JavaScript would write otherwise becomes a Verbatim.
 * @param {string} text
 * @returns {any}
 */
export const parse = (text) => json.parse(text, revive);

/** @type {(key: string, value: unknown, context: {source: string}) => unknown} */
const revive = (_, value, { source }) => (typeof value === "number" && /^-?\d+(\.0)?$/.test(source) && source !== String(value) ? new Verbatim(source) : value);

/**
 * Writes the body of a request. The node then checks each Verbatim, and refuses what it cannot keep exactly.
 * @param {Record<string, unknown>} body
 * @returns {string}
 */
export function stringify(body) {
  const given = Object.entries(body).filter(([, value]) => value !== undefined);
  return `{${given.map(([key, value]) => `${JSON.stringify(key)}:${value instanceof Verbatim ? value.text : JSON.stringify(value)}`)}}`;
}

/**
 * Writes a value for people. Text gets quotes if it could pass for something else, or has characters that do not show.
 * @param {unknown} value
 * @returns {string}
 */
export function readable(value) {
  const isPlain = typeof value === "string" && !/^$|^[\s"[{]|^(-?\d[\d.eE+-]*|true|false|null)$|\s$|\s\s|\p{Cc}/u.test(value);
  return isPlain ? value : JSON.stringify(value);
}
