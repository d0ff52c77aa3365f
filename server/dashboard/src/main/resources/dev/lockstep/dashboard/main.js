// Signs in, and polls each API resource independently so that a slow one delays no other panel.

import {renderChange, renderHistory} from './changes.js';
import {getElement, setChildren} from './dom.js';
import {renderLatency} from './latency.js';
import {renderNodes} from './nodes.js';
import {renderPartitions} from './partitions.js';
import {renderTimeline} from './timeline.js';

const TOKEN_KEY = 'lockstep-token';
const REQUEST_TIMEOUT_MILLIS = 30_000;
const POLL_INTERVAL_MILLIS = 1_000;
const CLUSTER_POLL_INTERVAL_MILLIS = 5_000;

const errorsBySource = new Map();
let newestChangeId = null;
let selectedView = null;

async function sendRequest(method, path, body) {
  const response = await fetch(path, {
    method,
    body: JSON.stringify(body),
    headers: {Authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  }).catch(() => {
    throw new Error(`the gateway at ${location.host} is unreachable`);
  });
  if (response.status === 401 && method === 'GET') {
    discardSession();
  }
  const result = await response.json();
  if (!response.ok) {
    throw new Error(result.error);
  }
  return result;
}

function discardSession() {
  localStorage.removeItem(TOKEN_KEY);
  location.reload();
}

const getPanels = (source) => document.querySelectorAll(`[data-source=${source}]`);

/** Runs `refreshPanels` repeatedly. While it fails, the panels of `source` are marked stale. */
async function pollSource(source, intervalMillis, refreshPanels) {
  if (!document.hidden) {
    await refreshPanels().then(
      () => errorsBySource.delete(source),
      (error) => errorsBySource.set(source, `Dimmed panels are stale: ${error.message}`),
    );
    getPanels(source).forEach((panel) => panel.classList.toggle('stale', errorsBySource.has(source)));
    setChildren('errors', [...new Set(errorsBySource.values())].join('\n'));
  }
  setTimeout(() => pollSource(source, intervalMillis, refreshPanels), intervalMillis);
}

async function refreshHistory() {
  const history = await sendRequest('GET', 'api/changes');
  newestChangeId = history.changes[0]?.id ?? null;
  renderHistory(history);
}

async function refreshChange() {
  const changeId = new URLSearchParams(location.hash.slice(1)).get('change') ?? newestChangeId;
  if (changeId !== null) {
    selectedView = await sendRequest('GET', `api/changes/${encodeURIComponent(changeId)}`);
    renderChange(selectedView);
    renderPartitions(selectedView);
    renderTimeline(selectedView);
    getPanels('change').forEach((panel) => (panel.hidden = false));
  }
}

async function refreshWrites() {
  renderLatency(await sendRequest('GET', 'api/writes'), selectedView);
}

async function refreshCluster() {
  renderNodes(await sendRequest('GET', 'api/cluster'));
}

async function showDashboard() {
  getElement('login').hidden = true;
  getElement('sign-out').hidden = false;
  document.querySelector('main').hidden = false;
  pollSource('cluster', CLUSTER_POLL_INTERVAL_MILLIS, refreshCluster);
  pollSource('writes', POLL_INTERVAL_MILLIS, refreshWrites);
  await pollSource('history', POLL_INTERVAL_MILLIS, refreshHistory);
  pollSource('change', POLL_INTERVAL_MILLIS, refreshChange);
}

getElement('login').addEventListener('submit', async (event) => {
  event.preventDefault();
  try {
    const login = Object.fromEntries(new FormData(event.target));
    localStorage.setItem(TOKEN_KEY, (await sendRequest('POST', 'session', login)).token);
    event.target.reset();
    showDashboard();
  } catch (error) {
    setChildren('login-error', error.message);
  }
});

getElement('sign-out').addEventListener('click', () => {
  sendRequest('DELETE', 'session').finally(discardSession);
});

if (localStorage.getItem(TOKEN_KEY) === null) {
  getElement('login').hidden = false;
  getElement('login').elements.password.focus();
} else {
  showDashboard();
}
