/**
 * A JSON value that survives a reload. If the storage is full, it lasts until the page closes.
 * @template Value
 */
export class StoredValue {
  #storage;
  #key;
  /** @type {Value} */
  #value;

  /**
   * @param {Storage} storage
   * @param {string} key
   * @param {Value} defaultValue
   */
  constructor(storage, key, defaultValue) {
    this.#storage = storage;
    this.#key = key;
    this.#value = JSON.parse(storage.getItem(key) ?? "null") ?? defaultValue;
  }

  get value() {
    return this.#value;
  }

  set value(value) {
    this.#value = value;
    storeJson(this.#storage, this.#key, value);
  }
}

/**
 * Stores `value`. A full storage is only logged, because it must not stop an alert.
 * @param {Storage} storage
 * @param {string} key
 * @param {unknown} value
 */
export function storeJson(storage, key, value) {
  try {
    storage.setItem(key, JSON.stringify(value));
  } catch (error) {
    console.warn(`Cannot store ${key}:`, error);
  }
}
