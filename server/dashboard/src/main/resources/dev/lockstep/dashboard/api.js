// The session, and resources that know whether their last response is still current.

const TOKEN_KEY = 'lockstep-token';
const REQUEST_TIMEOUT_MILLIS = 30_000;

export const getToken = () => localStorage.getItem(TOKEN_KEY);

async function sendRequest(method, path, body) {
  const token = getToken();
  const response = await fetch(path, {
    method,
    body: JSON.stringify(body),
    headers: {Authorization: `Bearer ${token}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  }).catch(() => {
    throw new Error(`the gateway at ${location.host} is unreachable`);
  });
  if (response.status === 401 && token === getToken()) {
    localStorage.removeItem(TOKEN_KEY);
  }
  const result = await response.json();
  if (!response.ok) {
    throw new Error(result.error);
  }
  return result;
}

export async function openSession(login) {
  localStorage.setItem(TOKEN_KEY, (await sendRequest('POST', 'session', login)).token);
}

/** Discards the token without waiting for the gateway, which may not respond. */
export function closeSession() {
  sendRequest('DELETE', 'session').catch((error) => console.warn(error.message));
  localStorage.removeItem(TOKEN_KEY);
}

/** Polls one path, with one request at a time, and calls `onUpdate` after each response. */
export class Resource {
  value = null;
  error = null;
  #path = null;
  #request = null;
  #updateMillis = 0;
  #nextPollMillis = 0;

  constructor(intervalMillis, maxAgeMillis, onUpdate) {
    Object.assign(this, {intervalMillis, maxAgeMillis, onUpdate});
  }

  get updateMillis() {
    return this.#updateMillis;
  }

  get isOverdue() {
    return this.#path !== null && Date.now() - this.#updateMillis > this.maxAgeMillis;
  }

  get isStale() {
    return this.error !== null || this.isOverdue;
  }

  /** Sends a request if one is due. A different `path` discards the value; null stops polling. */
  pollPath(path) {
    if (path !== this.#path) {
      this.#path = path;
      this.value = this.error = this.#request = null;
      this.#updateMillis = this.#nextPollMillis = Date.now();
    }
    if (path !== null && this.#request === null && Date.now() >= this.#nextPollMillis && !document.hidden) {
      const request = sendRequest('GET', path);
      this.#request = request;
      request.then(
        (value) => this.#completeRequest(request, {value, error: null}),
        (error) => this.#completeRequest(request, {error: error.message}),
      );
    }
  }

  #completeRequest(request, result) {
    if (request === this.#request) {
      Object.assign(this, result);
      this.#request = null;
      this.#updateMillis = Date.now();
      this.#nextPollMillis = this.#updateMillis + this.intervalMillis;
      this.onUpdate();
    }
  }
}
