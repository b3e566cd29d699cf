// Copies of the stored values that survive a crash of the browser.
//
// Chromium may delay the commit of localStorage by minutes. A page without IndexedDB has no copies.

/** @typedef {{text: string, revision: number}} Copy */

const STORE_NAME = "values";

/** @type {Promise<IDBDatabase> | undefined} */
let database;

/**
 * @template T
 * @param {IDBRequest<T>} request
 * @returns {Promise<T>}
 */
const waitForResult = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

async function openDatabase() {
  const request = indexedDB.open("pathfrost", 1);
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
  const opened = await waitForResult(request);
  opened.onclose = () => (database = undefined); // The visitor has cleared the site's data.
  return opened;
}

/**
 * Resolves with undefined if the request or its commit fails.
 * @template T
 * @param {IDBTransactionMode} mode
 * @param {(store: IDBObjectStore) => IDBRequest<T>} sendRequest
 */
async function runTransaction(mode, sendRequest) {
  try {
    const transaction = (await (database ??= openDatabase())).transaction(STORE_NAME, mode, { durability: "strict" });
    const request = sendRequest(transaction.objectStore(STORE_NAME));
    transaction.commit();
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = reject;
    });
    return request.result;
  } catch {
    database = undefined;
    return undefined;
  }
}

/**
 * @param {string} key
 * @returns {Promise<Copy | undefined>}
 */
export const readCopy = (key) => runTransaction("readonly", (store) => store.get(key));

/**
 * @param {string} key
 * @param {Copy} copy
 */
export const writeCopy = (key, copy) => runTransaction("readwrite", (store) => store.put(copy, key));
